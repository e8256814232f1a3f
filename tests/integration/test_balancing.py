"""The cluster moves volumes between shards and gateways without an operator."""

import time
from collections.abc import Callable

from harness.client import Client, ModelClient
from harness.cluster import Cluster
from harness.gateway_group import find_holder
from harness.load import repeat_in_background, run_bench
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes
from harness.waiting import wait_until
from soak.support import run_shard_nodes
from test_hypervisor_settings import attach_through_relay


def configure_balancer(cluster: Cluster, **settings: int) -> None:
    reconfigure_nodes(cluster, *cluster.get_node_names("metadata"),
                      balance_interval_seconds=1, **settings)


def get_shards(cluster: Cluster) -> dict[str, int]:
    return {volume["name"]: volume["shard"] for volume in cluster.run_json("volume", "list")}


def test_active_volumes_of_a_gateway_join_the_pinned_one(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(**SMALL_CLUSTER | {"shards": 5})
    configure_balancer(cluster)
    names = ["a", "b", "c", "pinned", "idle"]
    cluster.run("volume", "create", *names, "--size", "1M")
    for shard, name in enumerate(names, 1):
        cluster.run("volume", "move", name, "--shard", shard,
                    *([] if name == "pinned" else ["--no-pin"]))
    *uris, idle_uri = cluster.run("volume", "attach", *names).stdout.split()
    idle_volume = ModelClient(idle_uri)
    state_path = cluster.directory / "bench-state"
    with repeat_in_background(lambda: run_bench(uris, "--writes=0.5", "--rate=500", "--duration=4",
                                                "--read-back", f"--state={state_path}")):
        wait_until(lambda: get_shards(cluster) == dict.fromkeys(names, 4) | {"idle": 5},
                   "the active volumes are in one shard")
    idle_volume.verify()


def test_volumes_stay_in_their_shards_if_that_balancing_is_off(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(**SMALL_CLUSTER | {"shards": 3})
    configure_balancer(cluster, balance_shards=0)
    shards = {"a": 1, "b": 2, "c": 3}
    cluster.run("volume", "create", *shards, "--size", "1M")
    for name, shard in shards.items():
        cluster.run("volume", "move", name, "--shard", shard, "--no-pin")
    uris = cluster.run("volume", "attach", *shards).stdout.split()
    run_bench(uris, "--writes=0.5", "--rate=500", "--duration=12")
    assert get_shards(cluster) == shards


def test_hot_shard_is_relieved_toward_an_available_shard(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(**SMALL_CLUSTER | {"shards": 2, "gateways": 3})
    configure_balancer(cluster, hot_iops=20)
    names = ["a", "b", "c"]
    cluster.run("volume", "create", *names, "quiet", "--size", "1M")
    cluster.run("volume", "move", *names, "--shard", 1, "--no-pin")
    cluster.run("volume", "move", "quiet", "--shard", 2)
    clients = [Client(cluster.attach(name, "--gateway", f"gateway-{index}"))
               for index, name in enumerate(names)]
    # Shard 2 gets a quarter of the load of each other volume, and shard 3 is idle.
    clients = 4 * clients + [Client(cluster.attach("quiet", "--gateway", "gateway-0"))]
    with run_shard_nodes(cluster):
        wait_until(lambda: len(cluster.run_json("metadata", "list")) == 6, "the nodes register")
        cluster.run("metadata", "add-shards", "--total", 3, "--wait")

    def read_volumes() -> None:
        for client in clients:
            client.read(0, 4096)
        time.sleep(0.02)

    with repeat_in_background(read_volumes):
        wait_until(lambda: any(cluster.run_json("volume", "info", name)["shard"] == 2
                               for name in names), "a volume moves to shard 2")


def test_hot_gateway_gives_up_only_a_volume_with_a_relay(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    configure_balancer(cluster, hot_iops=1)
    cluster.run("volume", "create", "relayed", "direct", "--size", "1M")
    direct = ModelClient(cluster.attach("direct", "--gateway", "gateway-0"))
    relayed = ModelClient(attach_through_relay(cluster, "relayed", "--gateway", "gateway-0"))

    def modify_volumes() -> None:
        relayed.write_at(0, 4096)
        direct.write_at(0, 4096)

    with repeat_in_background(modify_volumes):
        wait_until(lambda: find_holder(cluster, "relayed") == "gateway-1", "the volume moves")
    assert find_holder(cluster, "direct") == "gateway-0"
    for volume in relayed, direct:
        assert volume.client.read_all() == volume.contents


def test_gateway_cooldown_outlasts_a_leader_change(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    configure_balancer(cluster, hot_iops=20)
    cluster.run("volume", "create", "relayed", "direct", "--size", "1M")
    direct = ModelClient(cluster.attach("direct", "--gateway", "gateway-0"))
    relayed = ModelClient(attach_through_relay(cluster, "relayed", "--gateway", "gateway-0"))

    with repeat_in_background(lambda: (relayed.write_at(0, 4096), time.sleep(0.2))):
        with repeat_in_background(lambda: direct.client.read(0, 4096)):
            wait_until(lambda: find_holder(cluster, "relayed") == "gateway-1", "the volume moves")
        reconfigure_nodes(cluster, cluster.run_json("metadata", "groups")[0]["leader"])
        time.sleep(12)  # Twice the samples that a move needs.
        assert find_holder(cluster, "relayed") == "gateway-1"


def test_hot_gateway_keeps_a_volume_while_a_reader_has_no_relay(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    configure_balancer(cluster, hot_iops=1)
    cluster.run("volume", "create", "read", "other", "--size", "1M")
    other = ModelClient(cluster.attach("other", "--gateway", "gateway-0"))
    guest = ModelClient(attach_through_relay(cluster, "read", "--gateway", "gateway-0"))
    reader = Client(cluster.attach("read", "--read-only"))

    def modify_volumes() -> None:
        guest.write_at(0, 4096)
        for _ in range(3):
            other.write_at(0, 4096)

    with repeat_in_background(modify_volumes):
        time.sleep(12)  # Twice the samples that a move needs.
        assert find_holder(cluster, "read") == "gateway-0"
        assert reader.read(4096, 4096) == bytes(4096)
        reader.disconnect()
        wait_until(lambda: find_holder(cluster, "read") == "gateway-1", "the volume moves")


def test_volume_returns_after_a_failover_unless_an_operator_has_moved_it(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2, "shards": 2})
    configure_balancer(cluster)
    names = ["failed-over", "moved"]
    cluster.run("volume", "create", *names, "--size", "1M")
    volumes = [ModelClient(attach_through_relay(cluster, name, "--gateway", "gateway-0"))
               for name in names]

    def modify_volumes() -> None:
        for volume in volumes:
            volume.write_at(0, 4096)

    modify_volumes()
    cluster.run("volume", "move", *names, "--shard", 2)
    cluster.run("volume", "move", "moved", "--gateway", "gateway-1")
    with repeat_in_background(modify_volumes):
        cluster.kill_nodes("gateway-0")
        wait_until(lambda: find_holder(cluster, "failed-over") == "gateway-1", "the failover")
        cluster.start_nodes("gateway-0")
        wait_until(lambda: find_holder(cluster, "failed-over") == "gateway-0", "the return")
    assert find_holder(cluster, "moved") == "gateway-1"
    for volume in volumes:
        assert volume.client.read_all() == volume.contents
