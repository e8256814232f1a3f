"""The guests of a relay in another PID namespace inherit each other's records."""

import contextlib
import time

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from known_issues.test_guest_failover import needs_root
from known_issues.test_libvirt_domain import kill_relay
from test_relay_writers import read_output, run_guest, write_pattern
from test_replaced_relay import attach_for_qemu, begin_write
from test_unidentified_guests import run_relay

pytestmark = pytest.mark.parametrize("has_pid_namespace", [False, pytest.param(
    True, marks=expect_failure("unidentified guests of one export name share a record"))])


@needs_root
def test_new_destination_follows_one_that_has_exited(start_cluster, has_pid_namespace):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", MIB))
    source.write(0, b"before")
    options = attach_for_qemu(cluster)
    kill_relay(cluster)
    with contextlib.ExitStack() as stack, run_relay(cluster, has_pid_namespace):
        stack.enter_context(run_guest(options))
    with run_relay(cluster, has_pid_namespace), run_guest(options) as destination:
        source.write(0, b"source")
        source.handle.shutdown()
        time.sleep(3)

        check_promise("wrote" in write_pattern(destination, 1), "the destination is refused")


@needs_root
def test_only_writer_continues_after_a_reader_has_exited(start_cluster, has_pid_namespace):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    options = attach_for_qemu(cluster)
    kill_relay(cluster)
    with contextlib.ExitStack() as stack:
        with contextlib.ExitStack() as readers, run_relay(cluster, has_pid_namespace):
            guest = stack.enter_context(run_guest(options))
            assert "wrote" in write_pattern(guest, 1)
            readers.enter_context(run_guest(options))
            assert "wrote" in write_pattern(guest, 2)
        begin_write(guest, 3)
        with run_relay(cluster, has_pid_namespace):
            outputs = [read_output(guest), write_pattern(guest, 4)]

        check_promise(all("wrote" in output for output in outputs), str(outputs))
