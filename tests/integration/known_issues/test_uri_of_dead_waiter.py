"""The URI of a client without a relay that is killed while its write waits for the owner."""

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import TIMEOUT_SECONDS
from test_dead_waiter import kill_waiting_guest


@expect_failure("a closed connection does not end the wait of its client", is_strict=True)
def test_uri_of_a_killed_waiter_is_not_fenced(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", MIB))
    source.write(0, b"before")
    destination_uri = cluster.attach("vm")
    kill_waiting_guest(cluster, destination_uri, BLOCK_SIZE)
    source.write(0, b"resumed")
    source.disconnect()

    outcome = try_write(Client(destination_uri), TIMEOUT_SECONDS)
    check_promise(outcome == "ok", f"the destination of the next migration got {outcome}")
