"""Writes on many or unequal storage nodes."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import MIB
from harness.firewall import drop_packets
from harness.known_issue import check_promise, expect_failure
from harness.load import repeat_in_background
from known_issues.test_guest_failover import needs_root
from test_space_at_scale import LARGE_CLUSTER, check_overwrites, create_filled_volumes


def restart_with_settings(cluster, settings_by_name):
    cluster.stop_all()
    for name, settings in settings_by_name.items():
        for key, value in settings.items():
            cluster.set_config_value(name, key, value)
    cluster.start_all()
    cluster.wait_until_healthy()


@pytest.mark.large
@expect_failure("the free share counts space that well-spread stripes cannot use")
def test_overwrites_continue_on_unequal_racks(start_cluster):
    racks = [rack for rack, size in enumerate([33, 11, 11, 10, 10]) for _ in range(size)]
    cluster = start_cluster(storage_nodes=len(racks), gateway_threads=1)
    restart_with_settings(cluster, {f"storage-{index}": {"rack": f"site-{rack}"}
                                    for index, rack in enumerate(racks)})
    uri_lists = create_filled_volumes(cluster, cluster.get_status()["writable_bytes"] / 2, 16)

    check_overwrites(uri_lists, "--sizes=64K:1", "--rate=400", "--duration=90",
                     max_latency_seconds=5)
    exposed_count = cluster.get_status()["exposed_chunk_count"]
    check_promise(exposed_count <= 100, f"{exposed_count} chunks have over 3 fragments in a rack")


@needs_root
@pytest.mark.large
@expect_failure("the free space of a rack that has returned stops the cleaning of the others")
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
@expect_failure("one disk of 66 is no outage, so its repair fills its host")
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
