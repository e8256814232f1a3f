"""What reads return, for any alignment, size and concurrency."""

import random
import time

import pytest

from harness.client import (BLOCK_SIZE, Client, ModelClient, assert_same_data, expect_nbd_error,
                            generate_data)
from harness.cluster import GIB, KIB, MIB, TIB
from harness.load import create_populated_volume, verify_cached_and_stored_data

pytestmark = pytest.mark.real_disk

SECTOR_SIZE = 512


@pytest.mark.sanitized
def test_requests_of_any_alignment_match_a_model(cluster):
    volume = ModelClient(cluster.create_attached_volume("vm", 8 * MIB + SECTOR_SIZE))
    for _ in range(5):
        volume.modify(100, alignment=1)
        volume.write_at(len(volume.contents) - 700, 700)
        volume.verify()


def test_out_of_range_requests_fail_and_change_nothing(cluster):
    volume = create_populated_volume(cluster)
    client, offset = volume.client, len(volume.contents) - SECTOR_SIZE
    with expect_nbd_error("EINVAL"):
        client.read(offset, BLOCK_SIZE)
    with expect_nbd_error("EINVAL"):
        client.discard(offset, BLOCK_SIZE)
    with expect_nbd_error("ENOSPC"):
        client.write(offset, bytes(BLOCK_SIZE))
    with expect_nbd_error("ENOSPC"):
        client.write_zeroes(2**64 - BLOCK_SIZE, BLOCK_SIZE)
    assert_same_data(client.read_all(), volume.contents)


def test_16_tib_volume_uses_space_only_for_written_blocks(cluster):
    uri = cluster.create_attached_volume("vm", "16T", "--gateway", "gateway-0")
    client = Client(uri)
    assert client.size == 16 * TIB
    assert client.read(16 * TIB - MIB, MIB) == bytes(MIB)
    assert cluster.get_status()["raw_used_bytes"] == 0

    offsets = [0, 4 * GIB - BLOCK_SIZE, 64 * GIB - BLOCK_SIZE, 2 * TIB - 1, 16 * TIB - MIB]
    for offset in offsets:
        client.write(offset, generate_data(MIB, offset))
    cluster.kill_nodes("gateway-0")
    cluster.start_nodes("gateway-0")

    for offset in offsets:
        assert_same_data(Client(uri).read(offset, MIB), generate_data(MIB, offset))
    assert cluster.get_status()["raw_used_bytes"] < 32 * MIB


@pytest.mark.sanitized
@pytest.mark.threaded
@pytest.mark.parametrize("connection_count", [1, 8])
def test_concurrent_sector_writes_to_one_block_all_survive(cluster, connection_count):
    def write_sectors(uri: str, seed: str) -> None:
        clients = [Client(uri) for _ in range(connection_count)]
        data = generate_data(32 * BLOCK_SIZE, seed)
        requests = []
        for index, offset in enumerate(range(0, len(data), SECTOR_SIZE)):
            client = clients[index % connection_count]
            requests.append((client, client.begin_write(offset, data[offset:offset + SECTOR_SIZE])))
        for client, cookie in requests:
            client.wait_for_reply(cookie)
        assert_same_data(Client(uri).read(0, len(data)), data)

    uri = cluster.create_attached_volume("vm", "1M", "--shared")
    write_sectors(uri, "fresh")
    cluster.run("snapshot", "create", "vm@base")
    write_sectors(uri, "snapshotted")
    cluster.run("volume", "clone", "vm@base", "clone")
    write_sectors(cluster.attach("clone", "--shared"), "cloned")


@pytest.mark.parametrize("zero_range", [Client.discard, Client.write_zeroes])
def test_zeroing_changes_exactly_its_range_and_hides_the_parent(cluster, zero_range):
    size, margin = 8 * GIB, 2 * BLOCK_SIZE
    ranges = [(0, SECTOR_SIZE), (MIB + 1, 1), (2 * MIB + 4000, 200), (3 * MIB + 1, 3 * BLOCK_SIZE),
              (GIB + 1, 3 * GIB), (size - 5000, 5000)]
    # Data is written only around the ends of each range.
    windows = [(max(0, end - margin), min(size, end + margin), offset, length)
               for offset, length in ranges for end in (offset, offset + length)]
    parent = Client(cluster.create_attached_volume("parent", size))
    for start, end, _, _ in windows:
        parent.write(start, b"\xff" * (end - start))
    cluster.run("snapshot", "create", "parent@base")
    cluster.run("volume", "clone", "parent@base", "clone")

    for client in (Client(cluster.attach("clone")), parent):
        for offset, length in ranges:
            zero_range(client, offset, length)
        for start, end, offset, length in windows:
            expected = bytes(0 if 0 <= position - offset < length else 0xff
                             for position in range(start, end))
            assert_same_data(client.read(start, end - start), expected)


def test_acknowledged_write_is_visible_on_another_connection(start_cluster):
    cluster = start_cluster(gateway_threads=1, write_buffer="4M")
    cluster.kill_nodes("gateway-0")
    cluster.set_config_value("gateway-0", "read_cache_size", "64K")
    cluster.set_config_value("gateway-0", "map_cache_size", "1M")
    cluster.start_all()
    volume = create_populated_volume(cluster, size="16M")
    reader = Client(volume.uri)

    for _ in range(2000):
        length = volume.random.choice([SECTOR_SIZE, 4 * KIB, 20 * KIB, 252 * KIB, 300 * KIB])
        offset = volume.random.randrange(0, reader.size - length, SECTOR_SIZE)
        volume.write_at(offset, length)
        assert_same_data(reader.read(offset, length), volume.contents[offset:offset + length])
    verify_cached_and_stored_data(cluster, volume)


@pytest.mark.sanitized
@pytest.mark.threaded
def test_replies_for_a_closed_connection_never_reach_its_successor(cluster):
    """Every connection uses the same cookies for other offsets, so a stray reply has wrong data."""
    volume = create_populated_volume(cluster)
    offsets = range(0, len(volume.contents), BLOCK_SIZE)
    generator = random.Random(1)
    for _ in range(1000):
        client = Client(volume.uri)
        reads = [(offset, *client.begin_read(offset, BLOCK_SIZE))
                 for offset in generator.sample(offsets, 128)]
        for offset, cookie, data in reads[:2]:
            client.wait_for_reply(cookie)
            assert_same_data(data, volume.contents[offset:offset + BLOCK_SIZE])
        del client


def test_write_of_a_closed_connection_never_replaces_a_later_write(cluster):
    uri = cluster.create_attached_volume("vm", "1M", "--gateway", "gateway-0")
    old_data, new_data = generate_data(BLOCK_SIZE, "old"), generate_data(BLOCK_SIZE, "new")
    storage_nodes = cluster.get_node_names("storage")
    client = Client(uri)
    cluster.pause_nodes(*storage_nodes)
    assert not client.poll_reply(client.begin_write(0, old_data), 2)
    del client

    client = Client(uri)
    cookie = client.begin_write(0, old_data)
    cluster.resume_nodes(*storage_nodes)
    client.wait_for_reply(cookie)
    client.write(0, new_data)

    for _ in range(30):  # Longer than any retry delay and the session timeout.
        assert_same_data(client.read(0, BLOCK_SIZE), new_data)
        time.sleep(0.5)
    cluster.kill_nodes("gateway-0")
    cluster.start_nodes("gateway-0")
    assert_same_data(Client(uri).read(0, BLOCK_SIZE), new_data)
