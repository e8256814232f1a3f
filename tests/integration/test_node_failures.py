"""Acknowledged data survives the loss of nodes, and the cluster heals itself."""

import os
import random
import re
import shutil
import threading
import time
import warnings

import pytest

from harness.client import (BLOCK_SIZE, Client, assert_contents, assert_same_data, expect_nbd_error,
                            generate_data)
from harness.cluster import MIB, Cluster
from harness.load import (create_populated_volume, repeat_in_background, run_bench,
                          verify_cached_and_stored_data)
from harness.waiting import wait_until

THREE_NODES = ("storage-0", "storage-1", "storage-2")
REPAIR_DELAY_SECONDS = 30


def wait_until_health(cluster: Cluster, health: str) -> None:
    wait_until(lambda: cluster.get_status()["health"] == health, f"health is {health}")


def assert_tolerates_three_more_failures(cluster: Cluster, volume) -> None:
    cluster.kill_nodes("storage-5", "storage-6", "storage-7", "gateway-0")
    cluster.start_nodes("gateway-0")
    volume.verify()


@pytest.mark.sanitized
@pytest.mark.threaded
def test_data_survives_a_clean_restart(cluster):
    volume = create_populated_volume(cluster)
    cluster.stop_all()
    cluster.start_all()
    volume.verify()


@pytest.mark.sanitized
def test_acknowledged_writes_survive_sigkill_of_every_process(cluster):
    volume = create_populated_volume(cluster)
    cluster.run("snapshot", "create", "vm@base")
    snapshot_contents = bytes(volume.contents)
    for _ in range(3):
        volume.modify(300)
        cluster.kill_nodes(*cluster.get_node_names())
        cluster.start_all()
        volume.verify()
        volume.reconnect()

    assert_contents(cluster.attach("vm@base"), snapshot_contents)
    cluster.wait_until_consistent()


@pytest.mark.sanitized
def test_data_survives_losing_the_gateway_and_three_storage_nodes(cluster):
    volume = create_populated_volume(cluster)

    cluster.kill_nodes("gateway-0", *THREE_NODES)

    volume.reconnect(cluster.attach("vm", "--gateway", "gateway-1", "--force"))
    volume.verify()
    volume.modify(100)
    volume.verify()
    wait_until_health(cluster, "degraded")


def test_no_write_is_acknowledged_with_ten_storage_nodes(cluster):
    volume = create_populated_volume(cluster)
    cluster.kill_nodes(*THREE_NODES, "storage-3")
    data = generate_data(MIB + BLOCK_SIZE, "stalled")
    cookies = [volume.client.begin_write(0, data[:BLOCK_SIZE]),
               volume.client.begin_write(BLOCK_SIZE, data[BLOCK_SIZE:])]

    wait_until_health(cluster, "unavailable")
    for cookie in cookies:
        assert not volume.client.poll_reply(cookie, 8)

    cluster.start_nodes("storage-3")
    for cookie in cookies:
        volume.client.wait_for_reply(cookie)
    assert_contents(volume.uri, data + volume.contents[len(data):])


def test_read_waits_while_too_few_fragments_are_reachable(start_cluster):
    cluster = start_cluster(storage_nodes=11)
    volume = create_populated_volume(cluster)
    cluster.kill_nodes("gateway-0", *THREE_NODES, "storage-3")
    cluster.start_nodes("gateway-0")
    client = Client(volume.uri)

    cookie, data = client.begin_read(0, client.size)

    assert not client.poll_reply(cookie, 10)
    cluster.start_nodes("storage-3")
    client.wait_for_reply(cookie)
    assert_same_data(data, volume.contents)


def test_status_waits_for_metadata_nodes_as_long_as_timeout_allows(cluster):
    names = cluster.get_node_names("metadata")
    cluster.pause_nodes(*names)
    assert "longer --timeout" in cluster.get_status()["problems"][0]

    resume_timer = threading.Timer(7, cluster.resume_nodes, names)  # The default timeout is 5 s.
    resume_timer.start()
    status = cluster.run_json("status")
    resume_timer.join()
    assert status["raw_capacity_bytes"] > 0, status["problems"]


def test_writes_need_only_a_majority_of_metadata_nodes(cluster):
    volume = create_populated_volume(cluster)
    cluster.kill_nodes("metadata-0", "metadata-1", "metadata-2")
    volume.modify(50)

    cluster.kill_nodes("metadata-3")
    cookie = volume.client.begin_write(0, bytes(volume.contents[:BLOCK_SIZE]))
    wait_until_health(cluster, "unavailable")
    assert not volume.client.poll_reply(cookie, 1)

    cluster.start_all()
    volume.client.wait_for_reply(cookie)
    volume.verify()
    cluster.wait_until_healthy()


@pytest.mark.parametrize("restores_old_copy", [False, True], ids=["emptied", "rolled_back"])
@pytest.mark.parametrize("names", [THREE_NODES, ("metadata-0", "metadata-1", "metadata-2")],
                         ids=["storage", "metadata"])
def test_nodes_that_lost_their_data_catch_up(cluster, scratch_directory, names, restores_old_copy):
    volume = create_populated_volume(cluster)
    cluster.kill_nodes(*names)
    for name in names:
        shutil.copytree(cluster.directory / name, scratch_directory / name)
    cluster.start_all()
    cluster.wait_until_healthy()
    volume.modify(500)

    cluster.kill_nodes(*names)
    for name in names:
        shutil.rmtree(cluster.directory / name)
        if restores_old_copy:
            (scratch_directory / name).rename(cluster.directory / name)
        else:
            (cluster.directory / name).mkdir()
    cluster.start_nodes(*names)

    volume.verify()
    cluster.wait_until_consistent()
    cluster.wait_until_healthy()
    cluster.kill_nodes("metadata-4", "metadata-5", "metadata-6")
    assert_tolerates_three_more_failures(cluster, volume)


def test_four_blank_disks_join_before_any_repair(cluster):
    other_nodes = ("storage-3", "storage-4", "storage-5")
    cluster.kill_nodes(*cluster.get_node_names("worker"))
    # Each volume avoids three nodes, so that no stripe loses four fragments.
    contents = {}
    for name, stopped_nodes in (("first", other_nodes), ("second", THREE_NODES)):
        cluster.kill_nodes(*stopped_nodes)
        uri = cluster.create_attached_volume(name, 4 * MIB)
        contents[name] = generate_data(4 * MIB, name)
        Client(uri).write(0, contents[name])
        cluster.run("volume", "detach", name)
        cluster.start_nodes(*stopped_nodes)

    for name in (*THREE_NODES, "storage-3"):
        cluster.kill_nodes(name)
        shutil.rmtree(cluster.directory / name)
        cluster.set_config_value(name, "accept_data_loss", "no")
        cluster.start_nodes(name)
        cluster.run("node", "wait", name)

    cluster.start_all()
    cluster.wait_until_healthy()
    cluster.wait_until_consistent()
    for name, data in contents.items():
        assert_contents(cluster.attach(name), data)


def test_disks_that_were_mounted_late_serve_beside_a_dead_node(start_cluster):
    cluster = start_cluster(storage_nodes=11, metadata_nodes=3)
    volume = create_populated_volume(cluster, size="8M")
    cluster.kill_nodes("storage-3", *THREE_NODES)
    for name in THREE_NODES:
        (cluster.directory / name).rename(cluster.directory / f"{name}.unmounted")
    cluster.start_nodes(*THREE_NODES)
    cluster.run("node", "wait", *THREE_NODES)
    cluster.kill_nodes("gateway-0", *THREE_NODES)
    for name in THREE_NODES:
        shutil.rmtree(cluster.directory / name)
        (cluster.directory / f"{name}.unmounted").rename(cluster.directory / name)
    cluster.start_nodes("gateway-0", *THREE_NODES)
    volume.verify()


def test_loss_of_four_disks_fails_reads_and_never_returns_other_data(start_cluster):
    cluster = start_cluster(storage_nodes=11)
    uri = cluster.create_attached_volume("vm", 4 * MIB, "--gateway", "gateway-0")
    data = generate_data(4 * MIB, "lost")
    Client(uri).write(0, data)
    names = (*THREE_NODES, "storage-3")
    cluster.kill_nodes("gateway-0", *names)
    for name in names:
        shutil.rmtree(cluster.directory / name)
    cluster.start_all()

    client = Client(uri)
    with expect_nbd_error("EIO"):
        client.read_all()
    assert cluster.run_json("check", expected_status=1)["missing_fragment_count"] > 0

    client.write(0, data)
    assert_contents(uri, data)
    cluster.wait_until_consistent()
    cluster.wait_until_healthy()


def test_deep_check_finds_corruption_that_reads_mask(start_cluster):
    cluster = start_cluster(storage_nodes=11)
    volume = create_populated_volume(cluster)
    cluster.wait_until_consistent()
    cluster.kill_nodes("worker-0", "worker-1", "gateway-0")  # Nothing repairs before the check.
    samples = [bytes(volume.contents[offset:offset + 64])
               for offset in range(0, len(volume.contents), MIB // 4)]
    with (cluster.directory / "storage-0/disk").open("r+b") as disk:
        image = disk.read()
        offsets = [offset for sample in samples
                   if any(sample) and (offset := image.find(sample)) >= 0]
        for offset in offsets:
            os.pwrite(disk.fileno(), bytes(64), offset)
        os.fsync(disk.fileno())
    assert offsets, "storage-0 holds only parity"

    report = cluster.run_json("check", "--deep", expected_status=1)

    assert report["corrupt_fragment_count"] + report["missing_fragment_count"] > 0
    cluster.start_all()
    volume.verify()
    cluster.wait_until_consistent()


def test_drain_under_load_keeps_full_redundancy(cluster):
    volume = create_populated_volume(cluster)

    def assert_not_degraded() -> None:
        volume.modify(20)
        assert cluster.run_json("check")["missing_fragment_count"] == 0

    with repeat_in_background(assert_not_degraded):
        cluster.run("node", "drain", "storage-0", "--wait")

    cluster.kill_nodes("storage-0")
    assert cluster.run_json("check", "--deep")["missing_fragment_count"] == 0
    assert_tolerates_three_more_failures(cluster, volume)


def check_restart_traffic(cluster: Cluster) -> bool:
    """Returns False if a repair was due, because the restart was slow or another node was down."""
    Client(cluster.create_attached_volume("vm", "256M")).write(0, generate_data(MIB, 0) * 256)
    cluster.wait_until_consistent()
    sent_bytes = cluster.get_counter("network_bytes_sent", role="worker")

    kill_time = time.monotonic()
    cluster.kill_nodes("storage-0")
    wait_until_health(cluster, "degraded")
    cluster.start_nodes("storage-0")
    cluster.run("node", "wait", "storage-0")
    outage_seconds = time.monotonic() - kill_time
    cluster.wait_until_healthy()

    logs = "".join(cluster.read_logs().values())
    down_names = set(re.findall(r"storage node is down: name=(\S+)", logs))
    if outage_seconds >= REPAIR_DELAY_SECONDS or down_names != {"storage-0"}:
        warnings.warn(f"no valid restart: {outage_seconds=}, {down_names=}")
        cluster.stop_all()
        return False
    # The node holds about 25 MiB.
    assert cluster.get_counter("network_bytes_sent", role="worker") - sent_bytes < 8 * MIB
    return True


def test_restart_of_a_storage_node_moves_almost_nothing(start_cluster):
    assert any(check_restart_traffic(start_cluster()) for _ in range(2))


def test_lost_storage_node_is_rebuilt_while_hundreds_of_volumes_are_busy(cluster, record_property):
    volume = create_populated_volume(cluster)
    names = [f"busy{index}" for index in range(200)]
    cluster.run("volume", "create", *names, "--size", "512K")
    uris = cluster.run("volume", "attach", *names).stdout.split()
    figures = []

    def count_elections():
        return sum(log.count("is_leader=true") for log in cluster.read_logs().values())

    election_count = count_elections()
    with repeat_in_background(lambda: figures.append(
            run_bench(uris, "--prefill", "--writes=0.5", "--rate=500", "--duration=10"))):
        cluster.kill_nodes("storage-0")
        status = wait_until(
            lambda: "storage-0" in str((status := cluster.get_status())["problems"]) and status,
            "the node is down")
        assert status["health"] != "ok"
        assert status["degraded_chunk_count"] > 0
        wait_until(lambda: cluster.get_status()["degraded_chunk_count"] == 0, "repair completes")

    record_property("write_p99_ms", max(run["writes"]["p99_ms"] for run in figures))
    record_property("worker_bytes_sent", cluster.get_counter("network_bytes_sent", role="worker"))
    record_property("election_count", count_elections() - election_count)
    assert_tolerates_three_more_failures(cluster, volume)


def test_flapping_rack_leaves_no_leftovers(start_cluster):
    cluster = start_cluster(storage_nodes=15, racks=5)
    rack = [name for name, node in cluster.get_nodes().items()
            if node["role"] == "storage" and node["rack"] == "rack-0"]
    volume = create_populated_volume(cluster)
    generator = random.Random(1)

    with repeat_in_background(lambda: volume.modify(1)):
        for _ in range(50):
            cluster.kill_nodes(*rack)
            time.sleep(generator.choices([0.1, 4], [9, 1])[0])  # Some exceed the node timeout.
            cluster.start_nodes(*rack)
            time.sleep(0.3)

    verify_cached_and_stored_data(cluster, volume)
    cluster.wait_until_consistent()
    wait_until(lambda: cluster.get_status()["raw_used_bytes"] < 2 * len(volume.contents),
               "raw usage is near 1.375 times the live data")
