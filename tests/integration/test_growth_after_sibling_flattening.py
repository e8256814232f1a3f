"""The range that a resize adds reads as zeros, also after a flattening between moved snapshots."""

from collections.abc import Callable

from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until


def write_range(cluster: Cluster, offset: int, length: int, value: bytes) -> None:
    client = Client(cluster.attach("vm"))
    client.write(offset, value * length)
    client.disconnect()
    cluster.run("volume", "detach", "vm", "--force")


def test_added_range_is_zero(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(**SMALL_CLUSTER | {"shards": 2, "disk_size": "64M"})
    cluster.run("volume", "create", "vm", "--size", MIB)
    write_range(cluster, 0, MIB, b"a")
    cluster.run("snapshot", "create", "vm@small")
    cluster.run("volume", "resize", "vm", "--size", 2 * MIB)
    write_range(cluster, MIB, MIB, b"b")
    cluster.run("snapshot", "create", "vm@large")
    cluster.run("snapshot", "rollback", "vm@small", "--yes")
    write_range(cluster, 0, MIB, b"c")
    cluster.run("snapshot", "create", "vm@retry")
    cluster.run("volume", "resize", "vm", "--size", 2 * MIB)
    write_range(cluster, 0, 4096, b"d")
    shard = cluster.run_json("volume", "info", "vm")["shard"]
    cluster.run("volume", "move", "vm", "--shard", shard % 2 + 1)
    cluster.run("volume", "flatten", "vm", "--wait")
    cluster.run("snapshot", "rollback", "vm@retry", "--yes")
    write_range(cluster, 0, MIB, b"e")
    cluster.run("snapshot", "delete", "vm@retry", "--yes")
    wait_until(lambda: any("flattening children" in log for log in cluster.read_logs().values())
               and not cluster.run_json("volume", "info", "vm")["flattening"],
               "the deleted snapshot is flattened away")
    cluster.run("volume", "resize", "vm", "--size", 2 * MIB)
    assert set(Client(cluster.attach("vm")).read(MIB, MIB)) == {0}
