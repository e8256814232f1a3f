"""The guards of `volume detach` and `node remove`, for clients that the cluster misjudges."""

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_command, check_promise, expect_failure
from harness.relay import kill_relay
from harness.scenarios import SMALL_CLUSTER
from known_issues.test_gateway_of_uri import wait_until_down
from test_detach_guard import assert_detach_is_refused
from test_uri_gateway import add_relay


@expect_failure("only the gateway's memory records a direct destination", is_strict=True)
def test_detach_of_a_migrated_direct_guest_needs_force_after_a_gateway_restart(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", MIB))
    source.write(0, b"data")
    uri = cluster.attach("vm")
    destination = Client(uri)
    source.disconnect()
    assert_detach_is_refused(cluster)

    cluster.restart_gateways()
    cluster.run("node", "wait", "gateway-0")
    destination = Client(uri)
    assert destination.read(0, 4) == b"data"

    result = cluster.run("volume", "detach", "vm", expected_status=None)
    check_promise(result.returncode == 1, "the detach needs no --force")


@expect_failure("the cluster does not know that a client of 'relay add' has a relay",
                is_strict=True)
def test_client_of_relay_add_permits_the_removal_of_its_gateway(start_cluster, relay_directory):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    cluster.run("volume", "create", "vm", "--size", MIB)
    [attachment] = cluster.run_json("volume", "attach", "vm", "--gateway", "gateway-0")
    [address] = attachment["failover_addresses"]
    assert add_relay(attachment["uri"], f"--failover-address={address}").returncode == 0
    # The relay's revocation query would open the volume at gateway-1, which permits the removal.
    kill_relay(cluster, kills_store=True)
    cluster.kill_nodes("gateway-0")
    wait_until_down(cluster, "gateway-0")

    check_command(cluster.run("node", "remove", "gateway-0", expected_status=None))
