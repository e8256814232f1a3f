"""Discards store no fragment, but each takes an entry until it is destaged."""

from harness.client import BLOCK_SIZE, Client
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, get_outcome

DISCARD_COUNT = 5 * 65_536  # More than a volume's tail and its reserve hold.
BATCH_SIZE = 512
STRIDE = 2 * BLOCK_SIZE


@expect_failure("the reserve of entries for discards is bounded")
def test_any_number_of_discards_succeed_with_ten_storage_hosts(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    client = Client(cluster.create_attached_volume("vm", DISCARD_COUNT * STRIDE))
    cluster.kill_nodes("storage-0")

    for first_index in range(0, DISCARD_COUNT, BATCH_SIZE):
        cookies = [client.handle.aio_trim(BLOCK_SIZE, index * STRIDE)
                   for index in range(first_index, first_index + BATCH_SIZE)]
        for index, cookie in enumerate(cookies, first_index):
            outcome = get_outcome(client, cookie, 15)
            check_promise(outcome == "ok", f"discard {index}: {outcome}")
