"""API requests that name the ID of their volume or snapshot."""

import contextlib
import json
import time

import pytest

from harness.api import ApiClient
from harness.client import Client
from harness.cluster import MIB
from harness.firewall import drop_packets
from harness.scenarios import SMALL_CLUSTER
from test_unix_sockets import needs_root


def send_change(api, method, path, key=None, **parameters):
    headers = {"Authorization": f"Bearer {api.token}"} | ({"Idempotency-Key": key} if key else {})
    return api.send_request(method, path, json.dumps(parameters), headers).status


@needs_root
@pytest.mark.parametrize("is_cut, sends_id", [(False, False), (False, True), (True, True)])
def test_retried_deletion_keeps_a_later_volume(start_cluster, is_cut, sends_id):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    api = ApiClient(cluster)
    volume_id = api.call("GET", "/v1/volumes/vm")["id"]
    parameters = {"volume_id": volume_id} if sends_id else {}
    with (drop_packets(cluster, ["metadata-0"], ["metadata-1", "metadata-2"]) if is_cut
          else contextlib.nullcontext()):
        time.sleep(3)
        status = send_change(api, "DELETE", "/v1/volumes/vm", "key", **parameters)
        assert status == (503 if is_cut else 204)
    cluster.run("volume", "delete", "vm", "--yes", expected_status=0 if is_cut else 1)
    Client(cluster.create_attached_volume("vm", MIB)).write(0, b"data")
    cluster.run("volume", "detach", "vm", "--force")

    status = send_change(api, "DELETE", "/v1/volumes/vm", "key", **parameters)

    assert status == (404 if is_cut else 204)
    assert cluster.run_json("volume", "info", "vm")["id"] != volume_id


def test_ids_follow_their_objects_and_not_their_names(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    api = ApiClient(cluster)
    cluster.run("volume", "create", "old", "--size", MIB)
    cluster.run("snapshot", "create", "old@base")
    volume_id = cluster.run_json("volume", "info", "old")["id"]
    snapshot_id = cluster.run_json("snapshot", "list")[0]["id"]
    api.call("POST", "/v1/volumes/old/rename", name="vm", volume_id=volume_id)
    path = "/v1/volumes/vm/snapshots/base"
    api.call("POST", f"{path}/rollback", volume_id=volume_id, snapshot_id=snapshot_id)
    api.call("DELETE", path, volume_id=volume_id, snapshot_id=snapshot_id)
    cluster.run("snapshot", "create", "vm@base")
    cluster.run("volume", "create", "old", "--size", MIB)

    assert send_change(api, "DELETE", path, snapshot_id=snapshot_id) == 404
    assert send_change(api, "POST", f"{path}/rollback", "key", snapshot_id=snapshot_id) == 404
    assert send_change(api, "POST", "/v1/volumes/old/trash", volume_id=volume_id) == 404
    assert send_change(api, "DELETE", "/v1/volumes/old", volume_id="") == 404
    assert len(cluster.run_json("snapshot", "list")) == 1
    assert len(cluster.run_json("volume", "list")) == 2
