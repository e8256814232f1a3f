"""Clients that attach to a volume before and after its move between shards."""

from harness.client import Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER
from test_hypervisor_settings import attach_through_relay


def test_uris_from_before_and_after_a_move_share_one_relay(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"shards": 2})
    cluster.run("volume", "create", "vm", "--size", MIB)
    earlier = Client(attach_through_relay(cluster, "vm"))
    earlier.write(0, b"data")
    cluster.run("volume", "move", "vm", "--shard",
                3 - cluster.run_json("volume", "info", "vm")["shard"])

    later = Client(attach_through_relay(cluster, "vm"))

    assert len(cluster.run_json("relay", "list")) == 1
    assert later.read(0, 4) == earlier.read(0, 4) == b"data"
