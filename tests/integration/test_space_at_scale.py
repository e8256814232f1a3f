"""Writes on many, unequal or nearly full storage nodes, and at the live limit."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import KIB, MIB, run_caldera
from harness.firewall import CAN_PARTITION, drop_packets
from harness.known_issue import check_command, check_promise
from harness.load import repeat_in_background, run_bench
from harness.scenarios import SMALL_CLUSTER, get_outcome, try_write, write_until_full

LARGE_CLUSTER = {"gateway_threads": 1, "write_buffer": "8M"}


def create_filled_volumes(cluster, total_bytes, volume_count):
    """Returns the URIs of `volume_count` volumes for each gateway."""
    gateways, uri_lists = cluster.get_node_names("gateway"), []
    size = int(total_bytes) // len(gateways) // volume_count // MIB * MIB
    for gateway in gateways:
        names = [f"{gateway}-vm-{index}" for index in range(volume_count)]
        cluster.run("volume", "create", *names, "--size", size, "--for-gateway", gateway)
        uri_lists.append([cluster.attach(name, "--gateway", gateway) for name in names])
        run_bench(uri_lists[-1], "--prefill", "--duration=0.1")
    return uri_lists


def check_overwrites(uri_lists, *options, max_latency_seconds=float("inf")):
    """Runs one load with the `bench` options for each list."""
    def run_load(uris):
        return run_caldera("bench", *uris, "--yes", "--json", "--warmup=0", "--threads=1",
                           "--writes=1", *options, expected_status=None)

    with ThreadPoolExecutor(len(uri_lists)) as executor:
        results = list(executor.map(run_load, uri_lists))
    for result in results:
        assert result.returncode == 0 or "ENOSPC" in result.stderr, result.stderr
        check_command(result)
        latency_seconds = json.loads(result.stdout)[-1]["writes"]["max_ms"] / 1000
        check_promise(latency_seconds <= max_latency_seconds, f"a write took {latency_seconds} s")


@pytest.mark.large
def test_overwrites_continue_on_110_nodes_that_are_70_percent_full(start_cluster):
    cluster = start_cluster(**LARGE_CLUSTER, storage_nodes=110, racks=11, disk_size="60M")
    uri_lists = create_filled_volumes(cluster, 48 * 64 * MIB, 24)

    check_overwrites(uri_lists, "--sizes=64K:1", "--rate=300", "--duration=80",
                     max_latency_seconds=3)


@pytest.mark.large
def test_small_writes_get_enospc_on_100_full_nodes(start_cluster):
    cluster = start_cluster(storage_nodes=100, disk_size="48M", gateways=1, gateway_threads=1,
                            write_buffer="256M")
    create_filled_volumes(cluster, 0.8 * cluster.get_status()["writable_bytes"], 4)
    client = Client(cluster.create_attached_volume("thin", "100G"))
    start_offset = write_until_full(client, 100)
    time.sleep(2)  # For 1 s after an ENOSPC, writes fail at their first rejection.

    for offset in range(start_offset, client.size, 4 * MIB):
        cookies = [client.begin_write(offset + index * 64 * KIB, b"w" * 64 * KIB)
                   for index in range(64)]
        deadline = time.monotonic() + 100
        outcomes = {get_outcome(client, cookie, deadline - time.monotonic()) for cookie in cookies}
        assert "timeout" not in outcomes, f"after 100 s, the outcomes are {outcomes}"
        if "ENOSPC" in outcomes:
            break


@pytest.mark.large
def test_overwrites_continue_beside_a_refused_write(start_cluster):
    cluster = start_cluster(storage_nodes=12, disk_size="1G", gateways=1, gateway_threads=1,
                            write_buffer="256M")
    uri_lists = create_filled_volumes(cluster, 0.985 * cluster.get_status()["writable_bytes"], 8)
    client = Client(cluster.create_attached_volume("thin", "10G"))
    offsets = iter(range(write_until_full(client, 100), client.size, BLOCK_SIZE))

    with repeat_in_background(lambda: (try_write(client, 100, next(offsets)), time.sleep(0.2))):
        check_overwrites(uri_lists, "--sizes=1M:1", "--queue-depth=4", "--duration=60")


def test_concurrent_overwrites_succeed_in_a_cluster_that_is_88_percent_full(start_cluster):
    volume_size = 24 * MIB
    cluster = start_cluster(**SMALL_CLUSTER | {"write_buffer": "256M"})
    cluster.wait_until_healthy()
    size = cluster.get_status()["writable_bytes"] * 88 // 100 // MIB * MIB - volume_size
    Client(cluster.create_attached_volume("static", size)).write(0, b"s" * size)
    uri = cluster.create_attached_volume("vm", volume_size)

    result = run_caldera("bench", uri, "--yes", "--writes", 1, "--threads", 1, "--queue-depth", 32,
                         "--sizes", "4K:50,248K:35,1M:15", "--duration", 45, expected_status=None)

    assert result.returncode == 0, result.stderr


def restart_with_settings(cluster, settings_by_name):
    cluster.stop_all()
    for name, settings in settings_by_name.items():
        for key, value in settings.items():
            cluster.set_config_value(name, key, value)
    cluster.start_all()
    cluster.wait_until_healthy()


@pytest.mark.large
def test_overwrites_continue_on_unequal_racks(start_cluster):
    racks = [rack for rack, size in enumerate([33, 11, 11, 10, 10]) for _ in range(size)]
    cluster = start_cluster(storage_nodes=len(racks), gateway_threads=1)
    restart_with_settings(cluster, {f"storage-{index}": {"rack": f"site-{rack}"}
                                    for index, rack in enumerate(racks)})
    # Half of the hosts' space.
    uri_lists = create_filled_volumes(cluster, 0.65 * cluster.get_status()["writable_bytes"], 16)

    check_overwrites(uri_lists, "--sizes=64K:1", "--rate=400", "--duration=90",
                     max_latency_seconds=5)
    exposed_count = cluster.get_status()["exposed_chunk_count"]
    check_promise(exposed_count <= 100, f"{exposed_count} chunks have over 3 fragments in a rack")


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@pytest.mark.large
def test_overwrites_continue_beside_a_flapping_rack(start_cluster):
    def partition_rack():
        time.sleep(20)
        with drop_packets(cluster, names, others), drop_packets(cluster, others, names):
            time.sleep(20)

    cluster = start_cluster(**LARGE_CLUSTER, storage_nodes=102, racks=6, disk_size="64M",
                            gateways=6)
    restart_with_settings(cluster, {name: {"repair_bytes_per_second": "2M"}
                                    for name in cluster.get_node_names("worker")})
    uri_lists = create_filled_volumes(cluster, 6 * 7 * 64 * MIB, 7)
    check_overwrites(uri_lists, "--sizes=64K:1", "--rate=230", "--duration=15")
    names = cluster.get_node_names("storage")[5::6]
    others = set(cluster.get_node_names()) - set(names)

    with repeat_in_background(partition_rack):
        check_overwrites(uri_lists, "--sizes=64K:1", "--rate=100", "--duration=119",
                         max_latency_seconds=1.5)


@pytest.mark.large
def test_overwrites_wait_without_one_disk_of_eleven_hosts(start_cluster):
    cluster = start_cluster(storage_nodes=66, gateways=1, gateway_threads=1, write_buffer="32M")
    restart_with_settings(cluster, {
        f"storage-{index}": {"host": f"host-{index % 11}", "rack": f"site-{index % 11}"}
        for index in range(66)})
    uri_lists = create_filled_volumes(cluster, 0.86 * cluster.get_status()["writable_bytes"], 8)
    for volume in cluster.run_json("volume", "list"):
        cluster.run("volume", "limit", volume["name"], "--iops", 64)
    cluster.kill_nodes("storage-0")

    with ThreadPoolExecutor() as executor:
        load = executor.submit(check_overwrites, uri_lists, "--sizes=16K:1", "--duration=120")
        time.sleep(100)
        cluster.start_nodes("storage-0")
        load.result()
