"""A migration's destination without a relay, and a duplicate with one, after the source's close."""

import signal
from urllib.parse import urlsplit

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.relay import (attach_for_qemu, begin_write, has_output, read_output, run_guest,
                           write_pattern)
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_default_failover import check_guest_is_served_by, start_guest

RECONNECT_SECONDS = 5  # A relay reconnects within it.


@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_duplicate_waits_beside_a_direct_destination(start_cluster, restarts_gateway):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    source_options, duplicate_options = attach_for_qemu(cluster), attach_for_qemu(cluster)
    uri = urlsplit(cluster.attach("vm"))
    options = (f"driver=nbd,server.type=inet,server.host={uri.hostname},server.port={uri.port},"
               f"export={uri.path[1:]},reconnect-delay=600")
    with (run_guest(source_options) as source, run_guest(duplicate_options) as duplicate,
          run_guest(options) as destination):
        assert "wrote" in write_pattern(source, 1)
        begin_write(destination, 2)
        begin_write(duplicate, 9)
        wait_until(lambda: all(cluster.get_clients("vm")[client]["is_waiting"]
                               for client in (1, 2)), "both guests wait")
        source.kill()
        wait_until(lambda: not cluster.get_clients("vm")[0]["is_owner"], "the lock is released")

        if restarts_gateway:
            cluster.restart_gateways()

        assert not has_output(duplicate, RECONNECT_SECONDS), read_output(duplicate)
        duplicate.kill()
        assert "wrote" in read_output(destination)


@pytest.mark.parametrize("forwarder_signal", [None, "SIGKILL", "SIGTERM"])
def test_guest_waits_until_a_forwarded_waiter_has_closed(start_cluster, relay_directory,
                                                         forwarder_signal):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    source = start_guest(cluster, relay_directory)
    cluster.run("volume", "move", "vm", "--gateway", "gateway-1")
    check_guest_is_served_by(cluster, source, "gateway-1")
    waiter = Client(cluster.attach("vm"))
    waiter.begin_write(0, b"waiter")
    wait_until(lambda: cluster.get_clients("vm")[1]["is_waiting"], "the direct client waits")

    if forwarder_signal:
        cluster.kill_nodes("gateway-0", signal_number=signal.Signals[forwarder_signal])
    else:
        del waiter

    with run_guest(attach_for_qemu(cluster)) as guest:
        source.disconnect()
        wait_until(lambda: not cluster.get_clients("vm")[0]["is_owner"], "the lock is released")
        begin_write(guest, 2)
        if forwarder_signal:
            wait_until(lambda: cluster.get_clients("vm")[2]["is_waiting"], "the guest waits")
            assert not has_output(guest, 1), read_output(guest)
        else:
            assert "wrote" in read_output(guest)
