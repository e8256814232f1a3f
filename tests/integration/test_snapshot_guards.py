"""Commands that would end a volume's scheduled snapshots, or discard a protected volume's data."""

import json

import pytest

from harness.api import ApiClient
from harness.cluster import MIB, Cluster
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER


def list_volume_names(cluster):
    return [volume["name"] for volume in cluster.run_json("volume", "list")]


def test_leaving_a_schedule_needs_a_flag(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    api = ApiClient(cluster)
    cluster.run("volume", "create", "db-0", "db-1", "db-2", "--size", MIB)
    cluster.run("schedule", "set", "nightly", "--keep", 7)
    cluster.run("schedule", "set", "hourly", "--keep", 7, "--prefix", "db-")
    cluster.run("trash", "move", "db-2")

    cluster.run("volume", "rename", "db-0", "web-0", expected_status=1)
    cluster.run("trash", "restore", "db-2", "--as", "web-2", expected_status=1)
    for path in "/v1/volumes/db-1/rename", "/v1/trash/db-2/restore":
        response = api.send_request("POST", path, json.dumps({"name": "web-1"}))
        assert response.status == 409 and "'hourly'" in response.text
    cluster.run("volume", "rename", "db-0", "db-3")
    assert list_volume_names(cluster) == ["db-1", "db-3"]

    cluster.run("volume", "rename", "db-3", "web-0", "--leave-schedules")
    api.call("POST", "/v1/volumes/db-1/rename", name="web-1", leave_schedules=True)
    cluster.run("trash", "restore", "db-2", "--as", "web-2", "--leave-schedules")
    assert list_volume_names(cluster) == ["web-0", "web-1", "web-2"]


def check_protection_prevents_rollback(cluster):
    cluster.run("volume", "create", "vm", "--size", MIB)
    cluster.run("snapshot", "create", "vm@small")
    cluster.run("volume", "resize", "vm", "--size", 2 * MIB)
    cluster.run("volume", "protect", "vm")

    cluster.run("snapshot", "rollback", "vm@small", "--yes", expected_status=1)
    assert cluster.run_json("volume", "info", "vm")["size_bytes"] == 2 * MIB

    cluster.run("volume", "unprotect", "vm")
    cluster.run("snapshot", "rollback", "vm@small", "--yes")
    assert cluster.run_json("volume", "info", "vm")["size_bytes"] == MIB


def test_protected_volume_is_not_rolled_back(start_cluster):
    check_protection_prevents_rollback(start_cluster(**SMALL_CLUSTER))


@pytest.mark.previous_release
def test_protected_volume_is_not_rolled_back_before_finalization(scratch_directory):
    with run_release("0.3.0", scratch_directory, **SMALL_CLUSTER) as old:
        old.stop_all()
        cluster = Cluster(old.directory)
        cluster.start_all()
        check_protection_prevents_rollback(cluster)
