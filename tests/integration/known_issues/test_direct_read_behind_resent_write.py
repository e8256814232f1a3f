"""Reads of a client without a relay whose writes wait for an eleventh storage host."""

from harness.client import BLOCK_SIZE, Client, generate_data
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, get_outcome, try_write


@expect_failure("a waiting write and its resent copy both count toward the volume's 32 MiB")
def test_direct_read_continues_behind_a_resent_write(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", 32 * MIB)
    Client(uri).write(0, generate_data(MIB, 1))
    cluster.kill_nodes("storage-0")
    for _ in range(2):
        guest = Client(uri)
        assert try_write(guest, 3, MIB, 18 * MIB) == "timeout"

    cookie, _data = guest.begin_read(0, BLOCK_SIZE)

    outcome = get_outcome(guest, cookie, 5)
    check_promise(outcome == "ok", f"the read got {outcome}")
