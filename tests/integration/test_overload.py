"""One client or command does not stall the others."""

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER


def test_commands_work_once_many_shards_are_added(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("metadata", "add-shards", "--total", 256, "--wait")

    cluster.run("volume", "list", "--timeout", 5)


def test_reads_continue_with_ten_hosts_while_other_volumes_hold_write_memory(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    guest, *others = (Client(cluster.create_attached_volume(f"vm{index}", 32 * MIB))
                      for index in range(13))
    guest.write(0, b"b" * BLOCK_SIZE)
    cluster.kill_nodes("storage-0")
    for client in others:
        assert not client.poll_reply(client.begin_write(0, b"w" * 16 * MIB), 0.3)
    assert not guest.poll_reply(guest.begin_write(MIB, b"w" * 2 * MIB), 1)

    cookie, _data = guest.begin_read(0, BLOCK_SIZE)
    assert guest.poll_reply(cookie, 10), "the read waits for write memory"
