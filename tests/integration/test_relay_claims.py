"""A relay's claim refuses stale guests, and accepts all others."""

import itertools
import re
import subprocess
import time
from urllib.parse import urlsplit

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import BINARY, MIB
from harness.gateway_group import run_load_balancer
from harness.load import run_tool
from harness.qemu_process import run_qemu
from harness.scenarios import SMALL_CLUSTER, get_outcome, try_write
from known_issues.test_guest_failover import make_relay_uri
from test_hypervisor_settings import attach_through_relay
from test_relay_writers import restart_relay


def write_in_new_process(uri, pattern):
    result = subprocess.run(["qemu-io", "-f", "raw", "-c", f"write -P {pattern} 0 4k", uri],
                            capture_output=True, text=True, timeout=30)
    return result.stdout + result.stderr


@pytest.mark.parametrize("attaches_again", [False, True])
def test_displaced_guest_of_the_default_export_stays_displaced(start_cluster, attaches_again):
    """The element for libvirt names no export, so each connection gets the relay's newest URI."""
    cluster = start_cluster(**SMALL_CLUSTER)
    reader_uri = cluster.create_attached_volume("vm", MIB)
    arguments = re.sub(r"export=\d+", "export=", cluster.attach("vm", "--format=qemu"))
    with run_qemu(arguments) as old_guest:
        assert "wrote" in old_guest.run_io("write -P 1 0 4k")
        if attaches_again:
            cluster.attach("vm", "--format=qemu")
        with run_qemu(arguments) as new_guest:
            assert "wrote" in new_guest.run_io("write -P 2 0 4k")
            assert "not permitted" in old_guest.run_io("write -P 1 0 4k")
            restart_relay(cluster)
            outputs = [old_guest.run_io("write -P 1 0 4k")]
            contents = Client(reader_uri).read(0, 1)
            outputs.append(new_guest.run_io("write -P 2 0 4k"))
            assert contents == b"\2", outputs
            assert "not permitted" in outputs[0] and "wrote" in outputs[1]


def test_reconnection_does_not_give_an_idle_guest_a_later_uri(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_qemu(re.sub(r"export=\d+", "export=", cluster.attach("vm", "--format=qemu"))) as guest:
        assert "read 4096" in guest.run_io("read 0 4k")
        replacement = Client(cluster.attach("vm"))
        replacement.write(0, b"new")
        cluster.attach("vm", "--format=qemu")
        restart_relay(cluster)
        assert "not permitted" in guest.run_io("write -P 1 0 4k")
        assert (replacement.read(0, 3), try_write(replacement, 10)) == (b"new", "ok")


@pytest.mark.parametrize("has_earlier_guest", [False, True])
def test_claim_age_includes_the_wait_for_another_guest(start_cluster, has_earlier_guest):
    cluster = start_cluster(**SMALL_CLUSTER)
    source_uri = cluster.create_attached_volume("vm", MIB)
    with run_load_balancer(cluster, ["gateway-0"]) as balancer:
        uri = "nbd://%s:%d%s" % (*balancer.server_address, urlsplit(cluster.attach("vm")).path)
        relay_uri = make_relay_uri(run_tool(BINARY, "relay", "add", "--format=qemu", input=uri))
        earlier_guest, destination = Client(relay_uri), Client(relay_uri)
        hosts = balancer.hosts
        balancer.hosts = itertools.repeat(cluster.get_nodes()["storage-0"]["host"])
        cluster.restart_gateways()  # Ends the relay's connections, which it cannot replace.
        source = Client(source_uri)
        source.write(0, b"before")
        if has_earlier_guest:
            earlier_guest.begin_write(BLOCK_SIZE, b"other")
            time.sleep(0.3)
        cookie = destination.begin_write(0, b"stale!")
        time.sleep(5)
        source.write(0, b"source")
        time.sleep(3)
        del earlier_guest
        time.sleep(1)
        balancer.hosts = hosts
        outcome = get_outcome(destination, cookie, 30)
        assert (source.read(0, 6), try_write(source, 10)) == (b"source", "ok"), outcome


@pytest.mark.parametrize("has_other_writer", [False, True])
def test_process_can_reopen_a_relay_after_another_writer_exits(start_cluster, has_other_writer):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    uri = attach_through_relay(cluster, "vm")
    client = Client(uri)
    client.write(0, b"first")
    client.handle.shutdown()
    if has_other_writer:
        assert "wrote" in write_in_new_process(uri, 2)
    assert try_write(Client(uri), 10) == "ok"


@pytest.mark.parametrize("has_pending_write", [False, True])
def test_write_of_a_killed_guest_does_not_displace_its_replacement(start_cluster,
                                                                   has_pending_write):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    old_guest = Client(cluster.attach("vm"))
    old_guest.write(0, b"old")
    relay_uri = attach_through_relay(cluster, "vm")
    replacement = Client(relay_uri)
    cluster.pause_nodes("gateway-0")
    if has_pending_write:
        old_guest.begin_write(0, b"old")
    del old_guest
    time.sleep(0.5)
    cookie = replacement.begin_write(0, b"new")
    time.sleep(3)
    cluster.resume_nodes("gateway-0")
    assert [get_outcome(replacement, cookie, 30), try_write(replacement, 10),
            try_write(Client(relay_uri), 10)] == ["ok"] * 3


def test_older_guest_of_one_uri_is_refused_on_another_relay(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", MIB)
    old_guest = Client(make_relay_uri(run_tool(BINARY, "relay", "add", "--format=qemu", input=uri)))
    old_guest.read(0, 3)
    new_guest = Client(uri)
    new_guest.write(0, b"new")
    assert (try_write(old_guest, 10), try_write(new_guest, 10)) == ("EPERM", "ok")
