"""One client or command that stalls the others, or takes their resources."""

from harness.client import BLOCK_SIZE, Client
from harness.cluster import GIB, MIB, TIB
from harness.known_issue import check_promise, expect_failure
from harness.load import repeat_in_background
from harness.overload import read_process_file, write_scattered_blocks
from harness.scenarios import SMALL_CLUSTER


def get_cpu_ticks(cluster, name):
    return int(read_process_file(cluster, name, "stat").split()[13])


@expect_failure("the requests of one connection run back to back, each over a million blocks")
def test_block_status_requests_take_turns_with_other_volumes(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"write_buffer": "256M"})
    write_scattered_blocks(Client(cluster.create_attached_volume("sparse", 64 * TIB)), 13_000)
    cluster.run("snapshot", "create", "sparse@backup")
    scanner = Client(cluster.attach("sparse@backup"))
    neighbor = Client(cluster.create_attached_volume("neighbor", MIB))
    request_count, reads = 512, []

    with repeat_in_background(lambda: reads.append(neighbor.read(0, 1))):
        for cookie in [scanner.handle.aio_block_status(4 * GIB - MIB, (index + 1) * 4 * GIB,
                                                       lambda *_: None)
                       for index in range(request_count)]:
            scanner.wait_for_reply(cookie)

    check_promise(len(reads) >= request_count // 2, f"the neighbor had {len(reads)} turns")


@expect_failure("each snapshot command scans the snapshots of its volume")
def test_cost_of_a_snapshot_does_not_grow_with_their_count(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)

    tick_counts = []
    for start in range(0, 32_768, 8192):
        initial_ticks = get_cpu_ticks(cluster, "metadata-0")
        cluster.run("snapshot", "create", *(f"vm@s{start + index:06}" for index in range(8192)))
        tick_counts.append(get_cpu_ticks(cluster, "metadata-0") - initial_ticks)

    check_promise(tick_counts[-1] < 3 * tick_counts[0], f"equal batches took {tick_counts} ticks")


@expect_failure("each group asks every other group, and --wait does not include that")
def test_commands_work_once_many_shards_are_added(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("metadata", "add-shards", "--total", 256, "--wait")

    result = cluster.run("volume", "list", "--timeout", 5, expected_status=None)
    check_promise(result.returncode == 0, result.stderr)


@expect_failure("a write that waits for its volume's share of memory blocks the connection")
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
    check_promise(guest.poll_reply(cookie, 10), "the read waits for write memory")


@expect_failure("each large discard scans the whole block cache of its thread")
def test_cost_of_a_discard_does_not_grow_with_the_cache_of_other_volumes(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"write_buffer": "256M"})
    guest = Client(cluster.create_attached_volume("vm", 128 * MIB))
    empty = Client(cluster.create_attached_volume("empty", 16 * TIB))

    def measure_discards():
        initial_ticks = get_cpu_ticks(cluster, "gateway-0")
        for start in range(0, empty.size, TIB):
            for cookie in [empty.handle.aio_trim(2 * GIB, offset)
                           for offset in range(start, start + TIB, 2 * GIB)]:
                empty.wait_for_reply(cookie)
        return get_cpu_ticks(cluster, "gateway-0") - initial_ticks

    uncached_ticks = measure_discards()
    guest.write(0, b"c" * guest.size)
    for offset in range(0, guest.size, 32 * BLOCK_SIZE):
        guest.read(offset, 32 * BLOCK_SIZE)

    cached_ticks = measure_discards()
    check_promise(cached_ticks < 3 * uncached_ticks + 10,
                  f"the discards took {uncached_ticks} ticks, and then {cached_ticks}")
