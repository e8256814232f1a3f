"""Guards whose verdict is wrong after an earlier command."""

import time

from harness.client import Client
from harness.cluster import MIB
from harness.gateway_group import find_holder, run_gateway_group
from harness.known_issue import check_promise, expect_failure
from harness.qemu_process import run_qemu
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from known_issues.test_guards import is_accepted
from test_hypervisor_settings import attach_through_relay


@expect_failure("a move closes the connection, and the relay of an idle guest does not reconnect")
def test_detach_of_an_idle_guest_needs_force_after_a_move(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_gateway_group(cluster):
        cluster.run("volume", "create", "vm", "--size", MIB)
        guest = Client(attach_through_relay(cluster, "vm"))
        guest.write(0, b"data")
        [member] = set(cluster.get_node_names("gateway")) - {find_holder(cluster, "vm")}
        wait_until(lambda: is_accepted(cluster, "volume", "move", "vm", "--gateway", member),
                   f"{member} is a member of the group")
        time.sleep(2)

        check_promise(not is_accepted(cluster, "volume", "detach", "vm"), "the guest was detached")


@expect_failure("the destination of a migration counts as a writer only after its first write")
def test_detach_of_a_migrated_guest_needs_force(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    source_arguments = cluster.attach("vm", "--format=qemu")
    with run_qemu(cluster.attach("vm", "--format=qemu") + " -incoming defer") as destination:
        with run_qemu(source_arguments) as source:
            assert "wrote" in source.run_io("write 0 4k")
            source.start_slow_migration(destination)
            source.finish_migration(destination)
        assert "read 4096" in destination.run_io("read 0 4k")

        check_promise(not is_accepted(cluster, "volume", "detach", "vm"), "the guest was detached")


@expect_failure("every connection of a shared attachment counts, also under its first holder")
def test_detach_of_an_unwritten_shared_volume_needs_no_force(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    reader = Client(cluster.create_attached_volume("vm", MIB, "--shared"))
    reader.read(0, 1)

    check_promise(is_accepted(cluster, "volume", "detach", "vm"), "the reader counts as a writer")
