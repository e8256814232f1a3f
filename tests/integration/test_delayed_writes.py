"""A delayed first write takes the volume only if no other client has written since it was sent."""

import itertools
import time
from urllib.parse import urlsplit

from harness.client import BLOCK_SIZE, Client
from harness.cluster import BINARY, MIB
from harness.gateway_group import run_load_balancer
from harness.load import run_tool
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import TIMEOUT_SECONDS
from known_issues.test_guest_failover import make_relay_uri
from test_hypervisor_settings import attach_through_relay


def test_running_destination_does_not_overwrite_a_resumed_source(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source_uri = cluster.create_attached_volume("vm", MIB)
    Client(source_uri).write(0, b"before")
    with run_load_balancer(cluster, ["gateway-0"]) as balancer:
        uri = "nbd://%s:%d%s" % (*balancer.server_address, urlsplit(cluster.attach("vm")).path)
        destination = Client(make_relay_uri(
            run_tool(BINARY, "relay", "add", "--format=qemu", input=uri)))
        hosts = balancer.hosts
        balancer.hosts = itertools.repeat(cluster.get_nodes()["storage-0"]["host"])
        cluster.restart_gateways()  # Ends the relay's connection.
        cookie = destination.begin_write(0, b"stale!")
        time.sleep(3)
        Client(source_uri).write(0, b"source")
        cluster.restart_gateways()
        balancer.hosts = hosts
        get_outcome(destination, cookie, TIMEOUT_SECONDS)

        assert Client(source_uri).read(0, 6) == b"source"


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
        assert (source.read(0, 6), outcome) == (b"source", "EPERM")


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
    assert outcome == "ok"


def test_first_write_of_a_migrated_guest_waits_through_a_restart_of_all_nodes(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", MIB))
    destination = Client(attach_through_relay(cluster, "vm"))
    source.write(0, b"source")
    for _ in range(5):  # The relay polls the version once a second, on the connection of the reads.
        time.sleep(1)
        assert destination.read(0, 6) == b"source"
    cluster.stop_all()
    cookie = destination.begin_write(0, b"destination")
    time.sleep(3)
    cluster.start_all()

    assert get_outcome(destination, cookie, TIMEOUT_SECONDS) == "ok"
