"""Guests whose relay has been killed and restarted."""

import contextlib
import os
import signal
import time

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from known_issues.test_libvirt_domain import kill_relay
from test_relay_writers import read_output, restart_relay, run_guest, write_pattern
from test_replaced_relay import attach_for_qemu, begin_write
from test_unidentified_guests import run_relay


def parametrize_trigger(name, reason):
    return pytest.mark.parametrize(name, [False, pytest.param(True, marks=expect_failure(reason))])


@parametrize_trigger("is_restarted", "a write within 2 s of a reconnection is backdated to it")
def test_destination_reads_and_then_writes(start_cluster, is_restarted):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", MIB))
    source.write(0, b"before")
    with run_guest(attach_for_qemu(cluster)) as destination:
        if is_restarted:
            restart_relay(cluster)
        time.sleep(3)
        for _ in range(100):
            source.write(0, b"source")
        os.write(destination.stdin.fileno(), b"read 0 4k\n")
        assert "read 4096" in read_output(destination)
        time.sleep(1)

        output = write_pattern(destination, 1)
        check_promise("wrote" in output, output)


@pytest.mark.parametrize("delay_seconds", [0.5, pytest.param(0, marks=expect_failure(
    "the relay stores the version only every 200 ms"))])
def test_relay_is_killed_after_the_last_write_of_the_source(start_cluster, delay_seconds):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", MIB))
    with run_guest(attach_for_qemu(cluster)) as destination:
        relay_pid = cluster.run_json("relay", "list")[0]["pid"]
        source.write(0, b"source")
        time.sleep(delay_seconds + 0.02)
        os.kill(relay_pid, signal.SIGKILL)
        begin_write(destination, 1)
        time.sleep(1)
        cluster.run("relay", "start")

        output = read_output(destination)
        check_promise("wrote" in output, output)


@parametrize_trigger("is_restarted", "a restarted relay does not connect for an idle guest")
def test_detach_of_an_idle_guest_needs_force(start_cluster, is_restarted):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_guest(attach_for_qemu(cluster)) as guest:
        assert "wrote" in write_pattern(guest, 1)
        if is_restarted:
            restart_relay(cluster)
        time.sleep(3)

        result = cluster.run("volume", "detach", "vm", expected_status=None)
        check_promise(result.returncode == 1, "the guest was detached")


@parametrize_trigger("has_pid_namespace", "the relay cannot identify a reconnecting process")
def test_displaced_guest_reconnects_to_a_relay_in_a_container(start_cluster, has_pid_namespace):
    cluster = start_cluster(**SMALL_CLUSTER)
    reader = Client(cluster.create_attached_volume("vm", MIB))
    options = attach_for_qemu(cluster)
    kill_relay(cluster)
    with contextlib.ExitStack() as stack:
        with run_relay(cluster, has_pid_namespace):
            first, second = (stack.enter_context(run_guest(options)) for _ in range(2))
            assert "wrote" in write_pattern(first, 1)
            assert "wrote" in write_pattern(second, 2)
            assert "not permitted" in write_pattern(first, 3)
        with run_relay(cluster, has_pid_namespace):
            output = write_pattern(first, 4)

        check_promise(reader.read(0, 1) == b"\2", output)
