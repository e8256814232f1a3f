"""A relayed shared write that gets EIO although none of its records was evicted."""

from harness.client import BLOCK_SIZE, Client
from harness.cluster import BINARY, MIB
from harness.known_issue import check_promise, expect_failure
from harness.load import run_tool
from harness.scenarios import SMALL_CLUSTER, get_outcome
from known_issues.test_guest_failover import make_relay_uri
from test_resent_writes import add_write_records, run_separate_relay


@expect_failure("after an eviction, a slot without a record proves nothing")
def test_unapplied_write_survives_a_gateway_restart(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"disk_size": "96M"})
    uri = cluster.create_attached_volume("vm", 16 * MIB, "--shared")
    relay_uri = make_relay_uri(run_tool(BINARY, "relay", "add", "--format=qemu", input=uri))
    guest = Client(relay_uri)
    guest.write(0, b"a" * BLOCK_SIZE)
    with run_separate_relay(cluster, uri) as other_relay_uri:
        add_write_records(other_relay_uri, 200)
    cluster.pause_nodes("gateway-0")
    cookie = guest.begin_write(0, b"w" * 16 * MIB)
    assert not guest.poll_reply(cookie, 1)
    cluster.restart_gateways()

    outcome = get_outcome(guest, cookie, 60)
    check_promise(outcome == "ok", f"the write ended with {outcome}")
