"""Moving metadata replicas, adding shards, and snapshot schedules."""

import contextlib
import json
import signal
import time
import tomllib
from collections.abc import Iterator

from harness.api import ApiClient
from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.load import create_populated_volume, repeat_in_background
from harness.metadata_node import run_extra_metadata_node
from harness.scenarios import SMALL_CLUSTER, can_read, try_write
from harness.waiting import wait_until


@contextlib.contextmanager
def run_metadata_node(cluster: Cluster, name: str, index: int) -> Iterator[None]:
    with run_extra_metadata_node(cluster, name, index):
        wait_until(lambda: name in get_metadata_nodes(cluster), f"{name} registers")
        yield


def get_metadata_nodes(cluster: Cluster) -> dict[str, dict]:
    return {node["name"]: node for node in cluster.run_json("metadata", "list")}


def test_replicas_move_to_new_nodes_under_load(cluster):
    volume = create_populated_volume(cluster)
    with (run_metadata_node(cluster, "new-0", 0), run_metadata_node(cluster, "new-1", 1),
          run_metadata_node(cluster, "new-2", 2), repeat_in_background(lambda: volume.modify(20))):
        refusal = cluster.run("metadata", "replace", "metadata-0", "metadata-1", expected_status=1)
        assert "already has a replica" in refusal.stderr

        cluster.kill_nodes("metadata-0")
        cluster.run("metadata", "replace", "metadata-0", "new-0", "--wait")
        api = ApiClient(cluster, node_name="metadata-2")
        api.call("POST", "/v1/metadata/nodes/metadata-1/replace", replacement="new-1")
        wait_until(lambda: all(group["settled"] for group in
                               api.call("GET", "/v1/metadata/groups")["items"]), "groups settle")
        cluster.kill_nodes("metadata-1")
        wait_until(lambda: "metadata-1" not in get_metadata_nodes(cluster), "metadata-1 is gone")
        cluster.wait_until_healthy()

        cluster.run("metadata", "add-shards", "--total", 7, "--wait")
        cluster.run("metadata", "rebalance", "--wait")
        assert [node["replica_count"] for node in get_metadata_nodes(cluster).values()] == [7] * 8
        added = create_populated_volume(cluster, "added", "1M")

        # Only two of the configured addresses still work, and the new nodes are in every quorum.
        cluster.kill_nodes("metadata-2", "metadata-3", "metadata-4", "storage-0")
        cluster.start_nodes("storage-0")
        added.modify(20)
        added.verify()
        cluster.start_nodes("metadata-2", "metadata-3", "metadata-4")
        cluster.wait_until_healthy()
    volume.verify()


def test_nodes_restart_after_all_listed_metadata_nodes_are_replaced(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    volume = create_populated_volume(cluster)
    old_names = cluster.get_node_names("metadata")
    with contextlib.ExitStack() as new_nodes:
        for index in range(len(old_names)):
            new_nodes.enter_context(run_metadata_node(cluster, f"new-{index}", index))
        addresses = [get_metadata_nodes(cluster)[f"new-{index}"]["address"]
                     for index in range(len(old_names))]
        for index, name in enumerate(old_names):
            cluster.run("metadata", "replace", name, f"new-{index}", "--wait")
        time.sleep(3)  # Each node polls the cluster's view once a second.
        cluster.kill_nodes(*cluster.get_node_names())

    other_names = sorted(set(cluster.get_node_names()) - set(old_names))
    client_path = cluster.directory / "client.toml"
    credentials = tomllib.loads(client_path.read_text())["credentials"]
    client_path.write_text(f"credentials = {json.dumps(credentials)}\n"
                           f"metadata_addresses = {json.dumps(addresses)}\n")
    with contextlib.ExitStack() as new_nodes:
        for index in range(len(old_names)):
            new_nodes.enter_context(run_extra_metadata_node(cluster, f"new-{index}", index))
        cluster.start_nodes(*other_names)

        assert can_read(volume.uri, 60)
        assert try_write(Client(volume.uri), 60) == "ok"


def test_terminated_leader_hands_over_before_it_exits(cluster):
    volume = create_populated_volume(cluster)
    leaders = [group["leader"] for group in cluster.run_json("metadata", "groups")]
    with repeat_in_background(lambda: volume.modify(20)):
        cluster.send_signal([leaders[1]], signal.SIGTERM)
        wait_until(lambda: leaders[1] in cluster.get_stopped_node_names(), "the leader exits")
    changes = [line for line in cluster.read_logs()[leaders[1]].splitlines()
               if "raft_leadership_changed: group=1 " in line]
    assert changes[-1].endswith("is_leader=false")
    volume.verify()


def test_schedule_set_keeps_omitted_settings(cluster):
    cluster.run("schedule", "set", "s", "--every", "1h", expected_status=2)
    cluster.run("schedule", "set", "s", "--keep", 2, "--every", "1h", "--offset", "5m",
                "--prefix", "db-")
    for options, expected in [(("--keep", 9), [9, 3600, 300, "db-"]),
                              (("--prefix", "", "--every", "2h"), [9, 7200, 300, ""])]:
        cluster.run("schedule", "set", "s", *options)
        [schedule] = cluster.run_json("schedule", "list")
        assert [schedule[key] for key in ("keep_count", "interval_seconds", "offset_seconds",
                                          "volume_prefix")] == expected


def test_schedule_takes_each_snapshot_once_and_expires_it(cluster):
    cluster.run("volume", "create", "a", "--size", "1M", "--for-gateway", "gateway-0")
    ApiClient(cluster).call("POST", "/v1/volumes", name="b", size_bytes=MIB,
                            for_gateway="gateway-1")
    assert {volume["shard"] for volume in cluster.run_json("volume", "list")} == {1, 2}
    assert "1x" in cluster.run("schedule", "set", "s", "--keep", 1, "--every", "1x",
                               expected_status=2).stderr

    def list_names(volume: str) -> list[str]:
        return [snapshot["name"] for snapshot in cluster.run_json("snapshot", "list", volume)]

    cluster.run("schedule", "set", "often", "--every", "1s", "--keep", 1000)
    wait_until(lambda: list_names("a"), "the first run")
    leader = cluster.run_json("metadata", "groups")[0]["leader"]
    cluster.kill_nodes(leader)
    count = len(list_names("a"))
    wait_until(lambda: len(list_names("a")) >= count + 2, "the next leader runs the schedule")
    assert list_names("a") == sorted(set(list_names("a")))

    api = ApiClient(cluster, node_name="metadata-5" if leader == "metadata-6" else "metadata-6")
    api.call("PUT", "/v1/schedules/often", interval_seconds=1, keep_count=2)
    wait_until(lambda: len(list_names("a")) == len(list_names("b")) == 2, "old snapshots expire")
    assert api.call("GET", "/v1/schedules")["items"][0]["last_run_at"]
    cluster.run("schedule", "delete", "often", "--yes")
    assert cluster.run_json("schedule", "list") == []

    cluster.run("snapshot", "create", "a@all")
    assert cluster.run_json("snapshot", "create", "--all", "all", "--resume")["volume_count"] == 2
    assert api.call("DELETE", "/v1/snapshots/all")["volume_count"] == 2
