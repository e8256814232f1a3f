"""Claims of relays that displace the wrong guest."""

import itertools
import time
from urllib.parse import urlsplit

from harness.client import BLOCK_SIZE, Client
from harness.cluster import BINARY, MIB
from harness.gateway_group import run_load_balancer
from harness.known_issue import check_promise, expect_failure
from harness.load import run_tool
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import TIMEOUT_SECONDS
from known_issues.test_guest_failover import make_relay_uri
from test_hypervisor_settings import attach_through_relay


@expect_failure("the gateway ignores the writes in the first tenth of a claim's age")
def test_first_write_is_refused_after_a_long_partition(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source_uri = cluster.create_attached_volume("vm", MIB)
    with run_load_balancer(cluster, ["gateway-0"]) as balancer:
        uri = "nbd://%s:%d%s" % (*balancer.server_address, urlsplit(cluster.attach("vm")).path)
        destination = Client(
            make_relay_uri(run_tool(BINARY, "relay", "add", "--format=qemu", input=uri)))
        gateway_hosts = balancer.hosts
        balancer.hosts = itertools.repeat(cluster.get_nodes()["storage-0"]["host"])
        cluster.restart_gateways()  # Ends the relay's connection, which it cannot replace.
        cluster.run("node", "wait", "gateway-0")
        source = Client(source_uri)
        source.write(0, b"before")
        cookie = destination.begin_write(0, b"stale!")
        time.sleep(2.5)
        source.write(0, b"source")
        time.sleep(30)
        balancer.hosts = gateway_hosts

        outcome = get_outcome(destination, cookie, TIMEOUT_SECONDS)
        check_promise(source.read(0, 6) == b"source",
                      f"the delayed write overwrote block 0, with outcome={outcome}")


@expect_failure("the gateway replies to queued writes before it reads the end of their stream")
def test_queued_writes_of_a_killed_guest_do_not_displace_its_replacement(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    cluster.run("volume", "limit", "vm", "--iops", 20)
    old_guest = Client(cluster.attach("vm"))
    old_guest.write(0, b"o" * MIB)
    replacement = Client(attach_through_relay(cluster, "vm"))
    cluster.pause_nodes("gateway-0")
    for index in range(128):
        old_guest.begin_write(index * BLOCK_SIZE, b"o" * BLOCK_SIZE)
    del old_guest
    time.sleep(0.5)
    cookie = replacement.begin_write(0, b"new")
    time.sleep(3)
    cluster.resume_nodes("gateway-0")

    outcome = get_outcome(replacement, cookie, TIMEOUT_SECONDS)
    check_promise(outcome == "ok", f"the first write of the replacement got {outcome}")
