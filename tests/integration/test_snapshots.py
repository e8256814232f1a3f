"""Snapshots, clones and rollbacks keep their contents through load, compaction and faults."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import (BLOCK_SIZE, Client, ModelClient, assert_contents, assert_same_data,
                            expect_nbd_error, generate_data)
from harness.cluster import MIB
from harness.load import create_populated_volume, repeat_in_background
from harness.waiting import wait_until


class SequenceWriter:
    """Sends one numbered write at a time, so a consistent image is determined by one number."""

    UNIT_SIZE = 4 * BLOCK_SIZE
    UNIT_COUNT = 1024
    STRIDE = 389  # Coprime with UNIT_COUNT: any UNIT_COUNT consecutive writes cover the volume.

    def __init__(self, uri: str) -> None:
        self.client = Client(uri)
        self.write_count = 0

    def get_offset(self, sequence: int) -> int:
        return sequence * self.STRIDE % self.UNIT_COUNT * self.UNIT_SIZE

    def write_next(self) -> None:
        sequence = self.write_count + 1
        self.client.write(self.get_offset(sequence),
                          sequence.to_bytes(8, "big") * (self.UNIT_SIZE // 8))
        self.write_count = sequence

    def wait_for_writes(self, count: int) -> None:
        target = self.write_count + count
        wait_until(lambda: self.write_count >= target, f"{count} more writes complete")

    def verify_image(self, image: bytes) -> int:
        """Returns N if `image` is the result of exactly the first N writes."""
        last = max(int.from_bytes(image[offset:offset + 8], "big")
                   for offset in range(0, len(image), self.UNIT_SIZE))
        for sequence in range(last, last - self.UNIT_COUNT, -1):
            offset = self.get_offset(sequence)
            assert_same_data(image[offset:offset + self.UNIT_SIZE],
                             max(sequence, 0).to_bytes(8, "big") * (self.UNIT_SIZE // 8))
        return last


def test_snapshots_under_load_are_consistent_before_and_after_compaction(start_cluster):
    cluster = start_cluster(gateway_threads=1, write_buffer="4M")
    uris = {"vm": cluster.create_attached_volume("vm", "16M", "--gateway", "gateway-0")}
    writer = SequenceWriter(uris["vm"])
    sequences = {}
    with repeat_in_background(writer.write_next):
        for name in (f"vm@s{index}" for index in range(12)):
            writer.wait_for_writes(600)
            min_sequence = writer.write_count
            cluster.run("snapshot", "create", name)
            max_sequence = writer.write_count + 1
            uris[name] = cluster.attach(name, "--gateway", "gateway-1")
            sequences[name] = writer.verify_image(Client(uris[name]).read_all())
            assert min_sequence <= sequences[name] <= max_sequence

    kept_names = ["vm@s2", "vm@s9"]
    deleted_names = sequences.keys() - kept_names
    cluster.run("snapshot", "detach", *deleted_names)
    cluster.run("snapshot", "delete", *deleted_names, "--yes")
    # Three images of 16 MiB remain, of at least 112 MiB that were written.
    wait_until(lambda: cluster.run_json("volume", "info", "vm")["stored_bytes"] < 64 * MIB,
               "compaction drops the blocks of the deleted snapshots")
    cluster.wait_until_consistent()

    def read_sequences() -> list[int]:
        return [writer.verify_image(Client(uris[name]).read_all()) for name in (*kept_names, "vm")]

    expected_sequences = [*(sequences[name] for name in kept_names), writer.write_count]
    assert read_sequences() == expected_sequences
    cluster.restart_gateways()
    assert read_sequences() == expected_sequences


def test_snapshot_is_read_only(cluster):
    volume = create_populated_volume(cluster)
    cluster.run("snapshot", "create", "vm@base")
    client = Client(cluster.attach("vm@base"))

    assert client.handle.is_read_only()
    with expect_nbd_error("EPERM"):
        client.write(0, bytes(BLOCK_SIZE))
    with expect_nbd_error("EPERM"):
        client.discard(0, MIB)
    assert_same_data(client.read_all(), volume.contents)


@pytest.mark.sanitized
def test_clone_is_independent_and_outlives_its_origin(cluster):
    origin = create_populated_volume(cluster)
    cluster.run("snapshot", "create", "vm@base")
    cluster.run("volume", "clone", "vm@base", "clone")
    clone = ModelClient(cluster.attach("clone"), origin.contents)
    for volume in (origin, clone):
        volume.modify(100, alignment=512)
    origin.verify()
    clone.verify()

    cluster.run("snapshot", "delete", "vm@base", "--yes")
    cluster.run("volume", "detach", "vm", "--force")
    cluster.run("volume", "delete", "vm", "--yes")
    cluster.wait_until_consistent()
    cluster.stop_all()
    cluster.start_all()

    clone.verify()
    cluster.delete_all_volumes()
    wait_until(lambda: cluster.get_status()["raw_used_bytes"] == 0, "the parent is reclaimed")


def test_rollback_accepts_any_snapshot_and_keeps_the_others(cluster):
    volume = create_populated_volume(cluster, size="8M")
    images = {}
    for name in ("vm@s0", "vm@s1", "vm@s2"):
        cluster.run("snapshot", "create", name)
        images[name] = bytes(volume.contents)
        volume.modify(50)

    for name in ("vm@s0", "vm@s2", "vm@s1"):
        cluster.run("volume", "detach", "vm", "--force")
        cluster.run("snapshot", "rollback", name, "--yes")
        volume = ModelClient(cluster.attach("vm"), images[name])
        volume.modify(50)
        volume.verify()

    for name, image in images.items():
        assert_contents(cluster.attach(name), image)


def test_snapshot_during_a_stalled_write_holds_written_values(cluster):
    client = Client(cluster.create_attached_volume("vm", "32M"))
    first, second, stalled = (generate_data(BLOCK_SIZE, seed) for seed in range(3))
    client.write(0, first)
    paused_nodes = cluster.get_node_names("storage")[:4]
    cluster.pause_nodes(*paused_nodes)
    cookies = [client.begin_write(BLOCK_SIZE, stalled)]

    cluster.run("snapshot", "create", "vm@stalled")
    cookies.append(client.begin_write(0, second))
    cluster.resume_nodes(*paused_nodes)
    for cookie in cookies:
        client.wait_for_reply(cookie)
    for seed in range(4):  # Causes destaging and compaction.
        client.write(0, generate_data(client.size, seed))
    cluster.wait_until_consistent()

    assert_same_data(Client(cluster.attach("vm@stalled")).read(0, 2 * BLOCK_SIZE),
                     first + bytes(BLOCK_SIZE))


def test_snapshot_of_all_volumes_applies_once_across_leader_changes(cluster, record_property):
    names = [f"vm{index}" for index in range(100)]
    cluster.run("volume", "create", *names, "--size", "1M")
    volume = create_populated_volume(cluster, size="8M")
    metadata_nodes = cluster.get_node_names("metadata")
    write_times = []

    def write_block():
        volume.modify(1)
        write_times.append(time.monotonic())

    # Each node is paused once, so every leader holds requests whose replies come too late.
    with repeat_in_background(write_block), ThreadPoolExecutor() as executor:
        for index in range(3):
            paused_nodes = metadata_nodes[3 * index:3 * index + 3]
            command = executor.submit(cluster.run, "snapshot", "create", "--all", f"s{index}")
            cluster.pause_nodes(*paused_nodes)
            time.sleep(3)
            cluster.resume_nodes(*paused_nodes)
            command.result()

    record_property("longest_write_pause_seconds",
                    max(end - start for start, end in zip(write_times, write_times[1:])))
    snapshots = [(entry["volume"], entry["name"]) for entry in cluster.run_json("snapshot", "list")]
    assert sorted(snapshots) == sorted(
        (name, f"s{index}") for name in [*names, "vm"] for index in range(3))
    volume.verify()


def test_reclamation_keeps_live_data_while_metadata_is_interrupted(cluster):
    volume = create_populated_volume(cluster, size="16M")
    metadata_nodes = cluster.get_node_names("metadata")
    images = {}
    with repeat_in_background(lambda: volume.modify(1)):
        cluster.pause_nodes(*metadata_nodes)
        time.sleep(15)  # Holds a commit beyond the orphan sweep's delay and the session timeout.
        cluster.resume_nodes(*metadata_nodes)
    for index in range(6):
        cluster.run("snapshot", "create", f"vm@kept{index}", f"vm@deleted{index}")
        images[f"vm@kept{index}"] = bytes(volume.contents)
        volume.modify(300)
        cluster.run("snapshot", "delete", f"vm@deleted{index}", "--yes")
        with repeat_in_background(lambda: volume.modify(1)):
            time.sleep(0.2 * index)
            cluster.kill_nodes(*metadata_nodes)
            cluster.start_all()

    cluster.wait_until_consistent()
    cluster.kill_nodes("gateway-0")
    cluster.start_nodes("gateway-0")
    volume.verify()
    for name, image in images.items():
        assert_contents(cluster.attach(name), image)
