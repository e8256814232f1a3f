"""Reclamation keeps up with overwrites, and a full cluster recovers."""

import re
from pathlib import Path

import nbd
import pytest

from harness.client import Client, assert_same_data, generate_data
from harness.cluster import KIB, MIB, Cluster
from harness.load import create_populated_volume, run_bench, verify_cached_and_stored_data
from harness.waiting import wait_until

USABLE_FRACTION = 8 / 11


def get_resident_bytes(cluster: Cluster) -> dict[str, int]:
    return {name: KIB * int(re.search(r"VmRSS:\s*(\d+)",
                                      Path(f"/proc/{node['pid']}/status").read_text())[1])
            for name, node in cluster.get_nodes().items()}


def assert_space_returns_after_deletion(cluster: Cluster) -> None:
    cluster.delete_all_volumes()
    limit = 0.05 * cluster.get_status()["raw_capacity_bytes"]
    wait_until(lambda: cluster.get_status()["raw_used_bytes"] < limit, "under 5% is allocated")
    cluster.wait_until_consistent()


def test_cluster_60_percent_full_takes_overwrites_of_three_times_its_capacity(start_cluster):
    cluster = start_cluster(storage_nodes=12, disk_size="256M", write_buffer="64M")
    capacity = cluster.get_status()["raw_capacity_bytes"]
    idle_volume = create_populated_volume(cluster)
    names = [f"busy{index}" for index in range(4)]
    busy_size = 0.6 * USABLE_FRACTION * capacity - len(idle_volume.contents)
    cluster.run("volume", "create", *names, "--size", f"{int(busy_size / len(names) / MIB)}M")
    uris = cluster.run("volume", "attach", *names).stdout.split()

    def overwrite(byte_count: int, *options: str) -> None:
        while byte_count > 0:
            byte_count -= run_bench(uris, "--writes=0.8", "--sizes=4K:4,16K:3,64K:3",
                                    "--queue-depth=16", "--duration=15", *options)["written_bytes"]
            options = ()

    overwrite(capacity, "--prefill")
    earlier_bytes = get_resident_bytes(cluster)
    overwrite(2 * capacity)

    for name, resident_bytes in get_resident_bytes(cluster).items():
        # A worker's use depends on the jobs of the moment, and a shard's on its Raft log.
        assert resident_bytes < 1.25 * earlier_bytes[name] + 128 * MIB, name
    verify_cached_and_stored_data(cluster, idle_volume)
    assert_space_returns_after_deletion(cluster)


def test_cluster_78_percent_full_takes_overwrites_during_and_after_a_pause(start_cluster):
    cluster = start_cluster(storage_nodes=14, disk_size="256M")
    size = 0.78 * USABLE_FRACTION * cluster.get_status()["raw_capacity_bytes"]
    client = Client(cluster.create_attached_volume("vm", int(size) // (4 * MIB) * 4 * MIB))
    data = generate_data(4 * MIB, "before the pause")
    for offset in range(0, client.size, len(data)):
        client.write(offset, data)

    def overwrite_and_verify(seed: str) -> None:
        extent = generate_data(64 * KIB, seed)
        for offset in range(0, client.size, len(data)):
            client.write(offset, extent)
            assert_same_data(client.read(offset, 128 * KIB), extent + data[64 * KIB:128 * KIB])

    paused_names = cluster.get_node_names("storage")[:3]
    cluster.pause_nodes(*paused_names)
    wait_until(lambda: cluster.get_status()["usable_host_count"] == 11, "the nodes are down")
    wait_until(lambda: cluster.get_status()["tolerated_data_failure_count"] > 0,
               "each chunk has 9 fragments")
    overwrite_and_verify("during the pause")

    def is_degraded() -> bool:
        """With 11 usable hosts, one late heartbeat makes the health unavailable."""
        status = cluster.get_status()
        has_late_heartbeat = status["usable_host_count"] < 11
        assert status["health"] == ("unavailable" if has_late_heartbeat else "degraded")
        return not has_late_heartbeat

    wait_until(is_degraded, "health is degraded")
    cluster.resume_nodes(*paused_names)
    overwrite_and_verify("after the pause")
    cluster.wait_until_healthy()


def fill_until_refused(client: Client, write_size: int) -> int:
    """Returns the offset of the first write that got ENOSPC."""
    for offset in range(0, client.size, 4 * MIB):
        data = generate_data(4 * MIB, offset)
        cookies = [client.begin_write(offset + start, data[start:start + write_size])
                   for start in range(0, len(data), write_size)]
        try:
            for cookie in cookies:
                client.wait_for_reply(cookie)
        except nbd.Error as error:
            assert error.errno == "ENOSPC", str(error)
            return offset
    pytest.fail(f"{client.size} bytes were written without ENOSPC")


@pytest.mark.parametrize("disk_size, write_size, min_fraction", [
    ("256M", 32 * KIB, 0.6),
    ("256M", 4 * MIB, 0.6),
    pytest.param("1G", 32 * KIB, 0.88, marks=pytest.mark.large),
    pytest.param("1G", 4 * MIB, 0.88, marks=pytest.mark.large),
    pytest.param("2G", 32 * KIB, 0.88, marks=pytest.mark.large),
])
def test_full_cluster_restarts_reads_discards_and_deletes(start_cluster, disk_size, write_size,
                                                          min_fraction):
    cluster = start_cluster(storage_nodes=12, disk_size=disk_size)
    capacity = cluster.get_status()["raw_capacity_bytes"]
    uri = cluster.create_attached_volume("vm", capacity)

    stored_size = fill_until_refused(Client(uri), write_size)

    assert stored_size >= min_fraction * USABLE_FRACTION * capacity
    wait_until(lambda: cluster.get_status()["health"] == "unavailable", "the status shows it")
    cluster.kill_nodes(*cluster.get_node_names())
    cluster.start_all()
    client = Client(uri)
    for offset in range(0, stored_size, 4 * MIB):
        assert_same_data(client.read(offset, 4 * MIB), generate_data(4 * MIB, offset))

    used_bytes = cluster.get_status()["raw_used_bytes"]
    client.discard(0, 512 * MIB)
    wait_until(lambda: cluster.get_status()["raw_used_bytes"] < used_bytes - 512 * MIB,
               "the discarded space returns")
    client.write(0, generate_data(128 * MIB, "after the discard"))

    fill_until_refused(Client(cluster.create_attached_volume("second", capacity)), write_size)
    assert_space_returns_after_deletion(cluster)
    create_populated_volume(cluster).verify()


@pytest.mark.parametrize("node_count, disk_size", [
    (12, "256M"),
    pytest.param(14, "1G", marks=pytest.mark.large),
])
def test_full_cluster_repairs_a_dead_node_and_takes_overwrites(start_cluster, node_count,
                                                               disk_size):
    cluster = start_cluster(storage_nodes=node_count, disk_size=disk_size)
    client = Client(cluster.create_attached_volume("vm",
                                                   cluster.get_status()["raw_capacity_bytes"]))
    stored_size = fill_until_refused(client, 4 * MIB)

    cluster.kill_nodes("storage-0")
    wait_until(lambda: cluster.get_status()["degraded_chunk_count"] > 0, "chunks are degraded")
    wait_until(lambda: cluster.get_status()["degraded_chunk_count"] == 0, "the repair has ended")

    extent = generate_data(64 * KIB, "after the repair")
    for offset in range(0, stored_size, 4 * MIB):
        client.write(offset, extent)
    for offset in range(0, stored_size, 4 * MIB):
        assert_same_data(client.read(offset, 4 * MIB),
                         extent + generate_data(4 * MIB, offset)[len(extent):])
