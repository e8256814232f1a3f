"""The fields and operations that a cloud platform needs: labels, clones, attachments and jobs."""

import json
from datetime import datetime

import pytest

from harness.api import ApiClient
from harness.client import Client, assert_contents, generate_data
from harness.cluster import MIB, Cluster
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until

VOLUME = "/v1/volumes/vm"


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    return start_cluster(**SMALL_CLUSTER | {"shards": 2})


def get_status(api: ApiClient, method: str, path: str, **parameters: object) -> int:
    return api.send_request(method, path, json.dumps(parameters)).status


def test_creations_return_their_objects_once(cluster: Cluster) -> None:
    api = ApiClient(cluster)
    headers = {"Authorization": f"Bearer {api.token}", "Idempotency-Key": "key"}
    body = json.dumps({"name": "vm", "size_bytes": MIB, "return_object": True,
                       "labels": {f"key-{index}": '"' * 24 for index in range(32)}})
    response = api.send_request("POST", "/v1/volumes", body, headers)
    volume = json.loads(response.text)
    assert (volume["name"], volume["parent"], len(volume["labels"])) == ("vm", None, 32)
    snapshot = api.call("POST", f"{VOLUME}/snapshots", name="first", return_object=True)
    assert snapshot == api.call("GET", f"{VOLUME}/snapshots/first")
    assert (datetime.fromisoformat(volume["created_at"])
            <= datetime.fromisoformat(snapshot["created_at"]))
    assert api.send_request("GET", f"{VOLUME}/snapshots/second").status == 404

    api.call("DELETE", VOLUME)
    assert get_status(api, "POST", "/v1/volumes", name="vm", size_bytes=MIB) == 204
    assert api.send_request("POST", "/v1/volumes", body, headers).text == response.text
    assert api.call("GET", VOLUME)["id"] != volume["id"]


def test_labels_and_parent_survive_a_restart(cluster: Cluster) -> None:
    api = ApiClient(cluster)
    cluster.run("volume", "create", "--label", "tier=gold", "--label", "old=", "vm", "--size", MIB)
    cluster.run("snapshot", "create", "vm@first")
    cluster.run("volume", "clone", "vm@first", "clone", "--label", "tier=silver")
    cluster.run("volume", "label", "vm", "owner=Zoë, a=b", "--remove", "old")
    for labels in ({"": "a"}, {"a b": ""}, {"a": "\n"}, {"a": 1}, {"a": {}}, {"a": "x" * 1020},
                   {f"k{index}": "" for index in range(31)}):
        assert get_status(api, "POST", f"{VOLUME}/labels", labels=labels) == 400, labels
    cluster.run("volume", "label", "vm", "tier", expected_status=2)
    cluster.run("volume", "rename", "vm", "base")
    metadata_nodes = cluster.get_node_names("metadata")
    cluster.kill_nodes(*metadata_nodes)
    cluster.start_nodes(*metadata_nodes)

    base, clone = cluster.run_json("volume", "list", "--label", "tier")
    assert base["labels"] == {"owner": "Zoë, a=b", "tier": "gold"}
    assert clone["parent"] == {"volume": "vm", "volume_id": base["id"], "snapshot": "first"}
    wait_until(lambda: cluster.run("node", "wait", "metadata-0"), "the API server is up")
    assert [item["name"] for item in api.call("GET", "/v1/volumes?label=tier=silver")["items"]
            ] == ["clone"]


@pytest.mark.sanitized
def test_clone_of_an_attached_volume(cluster: Cluster) -> None:
    api = ApiClient(cluster)
    data, later_data = generate_data(MIB, "first"), generate_data(MIB, "later")
    writer = Client(cluster.create_attached_volume("vm", MIB))
    writer.write(0, data)
    assert get_status(api, "POST", f"{VOLUME}/clone", name="large", size_bytes=512) == 400
    assert get_status(api, "POST", f"{VOLUME}/snapshots//clone", name="large") == 400
    large = api.call("POST", f"{VOLUME}/clone", name="large", size_bytes=3 * MIB,
                     return_object=True)
    cluster.run("volume", "clone", "--current", "vm", "equal")
    writer.write(0, later_data)

    assert large["parent"]["snapshot"] is None and cluster.run_json("snapshot", "list") == []
    assert writer.read(0, MIB) == later_data
    cluster.run("volume", "detach", "vm", "--force")
    cluster.run("volume", "delete", "vm", "--yes")
    assert_contents(cluster.attach("equal"), data)
    uri = cluster.attach("large")
    Client(uri).write(2 * MIB, later_data)
    cluster.run("volume", "flatten", "large", "--wait")
    assert_contents(uri, data + bytes(MIB) + later_data)
    cluster.wait_until_consistent()


def test_request_for_a_client_of_an_earlier_attachment_changes_nothing(cluster: Cluster) -> None:
    api = ApiClient(cluster)
    cluster.run("volume", "create", "vm", "--size", MIB)
    old = api.call("POST", f"{VOLUME}/attach")
    new = api.call("POST", f"{VOLUME}/attach", force=True)
    assert old["client"] == new["client"] == 0
    assert api.call("GET", VOLUME)["attachment_id"] == new["attachment_id"]

    old_client = {"client": 0, "attachment_id": old["attachment_id"]}
    assert get_status(api, "POST", f"{VOLUME}/detach", force=True, **old_client) == 404
    assert get_status(api, "POST", f"{VOLUME}/handover", **old_client) == 404
    assert get_status(api, "POST", f"{VOLUME}/detach", attachment_id=old["attachment_id"]) == 400
    assert get_status(api, "POST", f"{VOLUME}/detach", client=0, attachment_id="1") == 400
    command = ["volume", "detach", "vm", "--client", 0, "--attachment"]
    cluster.run(*command, old["attachment_id"], expected_status=1)
    assert_contents(new["uri"], bytes(MIB))
    cluster.run(*command, new["attachment_id"])
    assert api.call("GET", VOLUME)["attachment_id"] is None


def test_jobs_report_their_progress(start_cluster) -> None:
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    api = ApiClient(cluster)
    Client(cluster.create_attached_volume("base", 4 * MIB)).write(0, generate_data(4 * MIB, "base"))
    cluster.run("volume", "clone", "--current", "base", "vm")
    wait_until(lambda: cluster.run_json("job", "list") == [], "the groups are settled")
    workers = cluster.get_node_names("worker")
    cluster.kill_nodes(*workers)
    api.call("POST", f"{VOLUME}/flatten")

    job = {"name": "flatten:vm", "running": True, "remaining": 4 * MIB, "unit": "bytes"}
    assert api.call("GET", "/v1/jobs")["items"] == cluster.run_json("job", "list") == [job]
    for name in ("flatten:other", "flatten", "drain:storage-0", "rebalance:vm", "unknown"):
        assert api.send_request("GET", f"/v1/jobs/{name}").status == 404
    cluster.start_nodes(*workers)
    api.call("POST", "/v1/nodes/storage-0/drain")
    for name in ("flatten:vm", "drain:storage-0"):
        wait_until(lambda: not api.call("GET", f"/v1/jobs/{name}")["running"], f"{name} ends")
        assert api.call("GET", f"/v1/jobs/{name}")["remaining"] == 0
