"""The ownership rule for the guests of a relay, with a fault between the relay and the cluster."""

import contextlib
import json
import os
import re
import signal
import time
from pathlib import Path

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.gateway_group import NBD_PORT
from harness.load import run_tool
from harness.relay import (attach_for_qemu, begin_write, freeze_process, get_relay, has_output,
                           kill_relay, pause_process, read_output, restart_relay, run_guest, run_io,
                           run_relay_in_pid_namespace, write_in_new_process, write_pattern)
from harness.relay_proxy import run_proxy
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import TIMEOUT_SECONDS, wait_until
from test_hypervisor_settings import attach_through_relay

DELIVERY_SECONDS = 1  # A request that is not blocked usually takes effect within it.
MAX_QEMU_REQUEST_COUNT = 16
RELAY_SILENCE_TIMEOUT_SECONDS = 10

needs_root = pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
with_each_fault = pytest.mark.parametrize("fault", [
    "none", "relay_pause", "relay_kill", "relay_and_store_kill", "relay_removal", "gateway_restart",
    "cluster_restart"])


@contextlib.contextmanager
def inject_fault(cluster, fault):
    """In the body, the relay forwards nothing, and direct clients are served."""
    relay = get_relay(cluster)
    if fault == "none":
        yield
    elif fault in ("relay_kill", "relay_and_store_kill"):
        kill_relay(cluster, kills_store=fault == "relay_and_store_kill")
        yield
        cluster.run("relay", "start")
    elif fault == "relay_removal":
        cluster.run("relay", "remove", relay["name"], "--force")
        yield
        attach_for_qemu(cluster)
    else:
        with pause_process(relay["pid"]):
            names = {"relay_pause": [], "gateway_restart": ["gateway-0"],
                     "cluster_restart": cluster.get_node_names()}[fault]
            cluster.kill_nodes(*names)
            cluster.start_nodes(*names)
            cluster.run("node", "wait", "gateway-0")
            yield


class DirectGuest:
    """Uses a new connection for each request, and keeps the last writing one open."""

    def __init__(self, uri):
        self.uri = uri

    def write_pattern(self, pattern):
        self.client = Client(self.uri)
        self.client.write(0, bytes([pattern]) * BLOCK_SIZE)

    def read_pattern(self):
        return self.client.read(0, 1)[0]

    def close_disk(self):
        self.client.handle.shutdown()


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", 16 * MIB)
    return cluster


@pytest.fixture
def source(cluster):
    guest = DirectGuest(cluster.attach("vm"))
    guest.write_pattern(1)
    return guest


def read_pattern(cluster):
    return Client(cluster.attach("vm")).read(0, 1)[0]


def has_waiter(cluster, volume="vm"):
    return any(client["is_waiting"]
               for client in cluster.run_json("volume", "info", volume)["clients"])


def fence_guest(cluster, owner, duplicate):
    begin_write(duplicate, 99)
    wait_until(lambda: has_waiter(cluster), "the duplicate waits")
    assert "wrote" in write_pattern(owner, 1)
    assert "not permitted" in read_output(duplicate)


def cut_relay_from_gateway(cluster):
    """Drops the packets of the relay's only connection, and of all new connections."""
    port, host = re.search(rf":(\d+) +(\S+):{NBD_PORT} .*pid={get_relay(cluster)['pid']},",
                           run_tool("ss", "-Htnp")).groups()
    return drop_matching_packets(f"ip saddr {host} tcp dport {port}",
                                 f"ip daddr {host} tcp sport {port}",
                                 f"ip daddr {host} tcp dport {NBD_PORT} tcp flags syn")


def assert_source_fences_destination(cluster, source, destination, pattern):
    """`source` has written `pattern`, before or after the gateway got the destination's write."""
    wait_until(lambda: has_output(destination, 0) or has_waiter(cluster), "the write arrives")
    assert source.read_pattern() == pattern
    if not has_output(destination, 0):
        source.write_pattern(pattern)
    assert "not permitted" in read_output(destination)
    assert source.read_pattern() == pattern


def count_recorded_guests(cluster):
    path = Path(get_relay(cluster)["socket"]).with_suffix(".guests")
    return len(json.loads(path.read_text())["guests"])


@with_each_fault
def test_destination_writes_once_the_source_has_closed(cluster, source, fault):
    with run_guest(attach_for_qemu(cluster)) as destination:
        with inject_fault(cluster, fault):
            for _ in range(MAX_QEMU_REQUEST_COUNT):  # QEMU queues the write behind them.
                run_io(destination, "aio_read -q 4k 4k")
            source.write_pattern(2)
            begin_write(destination, 3)
            assert not has_output(destination, DELIVERY_SECONDS)
            source.close_disk()
        assert "wrote" in read_output(destination)
        assert read_pattern(cluster) == 3


@with_each_fault
def test_resumed_source_fences_the_destination_for_good(cluster, source, fault):
    with run_guest(attach_for_qemu(cluster)) as destination:
        with inject_fault(cluster, fault):
            begin_write(destination, 2)
            time.sleep(DELIVERY_SECONDS)
            source.write_pattern(3)
        assert_source_fences_destination(cluster, source, destination, 3)
        with inject_fault(cluster, fault):
            source.write_pattern(3)
            source.close_disk()
        assert "not permitted" in write_pattern(destination, 4)
        assert read_pattern(cluster) == 3


@pytest.mark.parametrize("suspend_process", [pause_process, freeze_process])
@pytest.mark.parametrize("kills_store", [False, True])
def test_suspended_destination_does_not_replace_a_write_of_the_source(cluster, source,
                                                                      suspend_process, kills_store):
    with run_guest(attach_for_qemu(cluster)) as destination:
        os.kill(get_relay(cluster)["pid"], signal.SIGSTOP)
        begin_write(destination, 2)
        time.sleep(0.5)
        with suspend_process(destination.pid):
            time.sleep(1)
            source.write_pattern(3)
            restart_relay(cluster, kills_store)
            time.sleep(2)
        assert_source_fences_destination(cluster, source, destination, 3)


@pytest.mark.parametrize("suspend_process", [pause_process, freeze_process])
def test_suspended_owner_keeps_the_lock_across_a_restart_of_its_relay(cluster, suspend_process):
    options = attach_for_qemu(cluster)
    with run_guest(options) as owner, run_guest(options) as duplicate:
        assert "wrote" in write_pattern(owner, 1)
        with suspend_process(owner.pid):
            restart_relay(cluster, kills_store=True)
            begin_write(duplicate, 2)
            assert not has_output(duplicate, 3 * DELIVERY_SECONDS)
        assert "fail" not in run_io(owner, "read -P 1 0 4k")
        wait_until(lambda: has_waiter(cluster), "the duplicate waits")
        assert "wrote" in write_pattern(owner, 3)
        assert "not permitted" in read_output(duplicate)


@needs_root
def test_destination_that_is_cut_from_the_gateway_at_the_switchover_writes(cluster, source):
    destination = Client(attach_through_relay(cluster, "vm"))
    with cut_relay_from_gateway(cluster):
        source.client.write(0, b"source")
        cookie = destination.begin_write(0, b"destination")
        source.close_disk()
        assert get_outcome(destination, cookie, 35) == "timeout"
    destination.wait_for_reply(cookie)


@needs_root
@pytest.mark.parametrize("is_source_resumed, read_size",
                         [(False, BLOCK_SIZE), (True, BLOCK_SIZE), (True, 2 * MIB)])
def test_first_write_behind_reads_during_a_cut(cluster, source, is_source_resumed, read_size):
    with run_guest(attach_for_qemu(cluster)) as destination:
        with cut_relay_from_gateway(cluster):
            for _ in range(MAX_QEMU_REQUEST_COUNT):
                run_io(destination, f"aio_read -q {read_size} {read_size}")
            begin_write(destination, 2)
            time.sleep(3)
            if is_source_resumed:
                source.client.write(0, b"\3" * BLOCK_SIZE)
            else:
                source.close_disk()
            time.sleep(2)
        if is_source_resumed:
            assert_source_fences_destination(cluster, source, destination, 3)
        else:
            assert "wrote" in read_output(destination)
            assert read_pattern(cluster) == 2


@with_each_fault
@pytest.mark.parametrize("is_received", [False, True])
def test_write_of_an_exited_destination_is_dropped(cluster, source, fault, is_received):
    with run_guest(attach_for_qemu(cluster)) as destination:
        if is_received:
            run_io(destination, "aio_write -q -P 2 0 4k")
            time.sleep(DELIVERY_SECONDS)
        with inject_fault(cluster, fault):
            run_io(destination, "aio_write -q -P 2 0 4k")
            destination.kill()
            destination.wait()
            source.write_pattern(3)
            source.close_disk()
    wait_until(lambda: count_recorded_guests(cluster) == 0, "the relay releases the guest")
    assert read_pattern(cluster) == 3
    source.write_pattern(4)


@with_each_fault
@pytest.mark.parametrize("sends_disconnect", [False, True])
def test_only_the_end_of_the_owner_releases_the_lock(cluster, fault, sends_disconnect):
    options = attach_for_qemu(cluster)
    with run_guest(options) as owner, run_guest(options) as successor:
        assert "wrote" in write_pattern(owner, 1)
        with inject_fault(cluster, fault):
            begin_write(successor, 2)
        assert not has_output(successor, 3 * DELIVERY_SECONDS)
        with inject_fault(cluster, fault):
            if sends_disconnect:  # It first flushes, which waits for the relay.
                owner.stdin.close()
            else:
                # A running relay could forward it before the kill, which must fence the successor.
                if fault != "none":
                    run_io(owner, "aio_write -q -P 1 0 4k")
                owner.kill()
                owner.wait()
        assert "wrote" in read_output(successor)
        assert read_pattern(cluster) == 2


@pytest.mark.parametrize("sends_disconnect", [False, True])
def test_delayed_acquisition_of_an_exited_guest_changes_nothing(cluster, source, sends_disconnect):
    with run_proxy(cluster) as proxy:
        destination = Client(proxy.add_relay(cluster.attach("vm")))
        proxy.forwards_acquisitions.clear()
        destination.begin_write(0, b"stale!")
        assert proxy.has_received_acquisition.wait(TIMEOUT_SECONDS)
        if sends_disconnect:
            destination.handle.aio_disconnect()
        del destination
        source.write_pattern(2)
        proxy.forwards_acquisitions.set()
        time.sleep(DELIVERY_SECONDS)
        assert source.read_pattern() == 2
        source.write_pattern(3)


@pytest.mark.parametrize("write_size", [BLOCK_SIZE, 4 * MIB])
def test_waiting_write_is_not_mistaken_for_a_silent_gateway(cluster, source, write_size):
    with run_proxy(cluster) as proxy:
        destination = Client(proxy.add_relay(cluster.attach("vm")))
        connection_count = len(proxy.connections)
        cookie = destination.begin_write(0, b"\2" * write_size)
        assert get_outcome(destination, cookie, RELAY_SILENCE_TIMEOUT_SECONDS + 3) == "timeout"
        assert destination.read(0, 1) == b"\1"
        assert len(proxy.connections) == connection_count
        source.close_disk()
        destination.wait_for_reply(cookie)


@pytest.mark.parametrize("kills_store", [False, True])
def test_fenced_guest_of_the_default_export_gets_no_later_uri(cluster, kills_store):
    """The element for libvirt names no export, so a new guest gets the relay's newest URI."""
    options = re.sub(r"export=\d+", "export=", attach_for_qemu(cluster))
    with run_guest(options) as duplicate:
        with run_guest(options) as owner:
            assert "wrote" in write_pattern(owner, 1)
            fence_guest(cluster, owner, duplicate)
            attach_for_qemu(cluster)
            restart_relay(cluster, kills_store)
            assert "wrote" in write_pattern(owner, 2)
        assert "not permitted" in write_pattern(duplicate, 3)
        with run_guest(options) as restarted_guest:
            assert "wrote" in write_pattern(restarted_guest, 4)


def test_relay_in_another_pid_namespace_distinguishes_its_guests(cluster):
    options = attach_for_qemu(cluster)
    kill_relay(cluster)
    with contextlib.ExitStack() as stack:
        with run_relay_in_pid_namespace(cluster):
            owner, duplicate, destination, reader = (
                stack.enter_context(run_guest(options, ("unshare", "--net"))) for _ in range(4))
            assert "wrote" in write_pattern(owner, 1)
            fence_guest(cluster, owner, duplicate)
        reader.kill()
        begin_write(owner, 2)
        with run_relay_in_pid_namespace(cluster):
            assert "not permitted" in write_pattern(duplicate, 3)
            assert "wrote" in read_output(owner)
            begin_write(destination, 4)
            assert not has_output(destination, DELIVERY_SECONDS)
            owner.kill()
            assert "wrote" in read_output(destination)
        cluster.run("relay", "start")
        assert "not permitted" in write_pattern(duplicate, 5)
        assert "wrote" in write_pattern(destination, 6)


@pytest.mark.parametrize("sends_disconnect", [False, True])
def test_handover_to_a_guest_that_never_writes_ends_with_that_guest(cluster, source,
                                                                    sends_disconnect):
    with run_guest(attach_for_qemu(cluster)) as guest:
        client = cluster.run_json("volume", "info", "vm")["clients"][-1]["client"]
        cluster.run("volume", "handover", "vm", "--client", client)
        destination = Client(cluster.attach("vm"))
        cookie = destination.begin_write(0, b"destination")
        assert get_outcome(destination, cookie, DELIVERY_SECONDS) == "timeout"
        if sends_disconnect:
            guest.stdin.close()
            guest.wait(TIMEOUT_SECONDS)
    destination.wait_for_reply(cookie)


def test_resent_release_does_not_cancel_a_handover(cluster):
    with run_proxy(cluster) as proxy:
        guest = Client(proxy.add_relay(cluster.attach("vm")))
        guest.write(0, b"data")
        proxy.delays_release_replies = True
        guest.disconnect()
        wait_until(lambda: not cluster.get_clients("vm")[0]["is_owner"], "the release is applied")
        cluster.run("volume", "handover", "vm", "--client", 0)

        proxy.delays_release_replies = False
        proxy.drop_connections()
        wait_until(lambda: count_recorded_guests(cluster) == 0, "the release is confirmed")

        assert cluster.get_clients("vm")[0]["is_owner"]


def test_process_is_a_new_guest_after_its_disconnection(cluster):
    uri = attach_through_relay(cluster, "vm")
    client = Client(uri)
    client.write(0, b"first")
    client.handle.shutdown()
    assert "wrote" in write_in_new_process(uri, 2)
    Client(uri).write(0, b"third")


def test_closed_connection_of_a_running_process_releases_nothing(cluster):
    uri = attach_through_relay(cluster, "vm")
    Client(uri).write(0, b"first")
    waiter = Client(cluster.attach("vm"))
    assert get_outcome(waiter, waiter.begin_write(0, b"other"), 3 * DELIVERY_SECONDS) == "timeout"
    Client(uri).write(0, b"again")


def test_guests_of_an_earlier_boot_are_released(cluster):
    options = attach_for_qemu(cluster)
    with run_guest(options) as guest:
        assert "wrote" in write_pattern(guest, 1)
        kill_relay(cluster, kills_store=True)
        path = Path(get_relay(cluster)["socket"]).with_suffix(".guests")
        path.write_text(json.dumps(json.loads(path.read_text()) | {"boot_id": "earlier"}))
        cluster.run("relay", "start")
        with run_guest(options) as restarted_guest:
            assert "wrote" in write_pattern(restarted_guest, 2)


def test_relay_is_not_removed_before_its_release_is_confirmed(cluster):
    uri = cluster.attach("vm")
    with run_guest(attach_for_qemu(cluster)) as guest:
        assert "wrote" in write_pattern(guest, 1)
        cluster.kill_nodes("gateway-0")
    result = cluster.run("relay", "remove", get_relay(cluster)["name"], expected_status=1)
    assert "--force" in result.stderr
    wait_until(lambda: not get_relay(cluster)["pid"], "the relay exits")
    cluster.run("relay", "start")
    cluster.start_nodes("gateway-0")
    cluster.run("node", "wait", "gateway-0")
    Client(uri).write(0, b"next")


def test_former_owner_gets_eperm_after_a_handover_to_a_waiting_guest(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with (run_guest(attach_for_qemu(cluster)) as owner,
          run_guest(attach_for_qemu(cluster)) as waiter):
        assert "wrote" in write_pattern(owner, 1)
        begin_write(waiter, 2)
        wait_until(lambda: has_waiter(cluster), "the second guest waits")

        cluster.run("volume", "handover", "vm", "--client", 1)

        assert "wrote" in read_output(waiter)
        assert "not permitted" in write_pattern(owner, 3)
        assert "fail" not in run_io(waiter, "read -P 2 0 4k")
