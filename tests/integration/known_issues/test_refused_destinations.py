"""The destination of a completed migration gets EPERM, although its source never writes again."""

import re
import subprocess
import time

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.firewall import drop_matching_packets
from harness.gateway_group import NBD_PORT
from harness.known_issue import check_promise, expect_failure
from harness.load import run_tool
from harness.scenarios import SMALL_CLUSTER, get_outcome, try_write
from harness.waiting import TIMEOUT_SECONDS
from known_issues.test_guest_failover import needs_root
from known_issues.test_libvirt_domain import kill_relay
from test_hypervisor_settings import attach_through_relay
from test_relay_writers import read_output, restart_relay, run_guest, write_pattern
from test_replaced_relay import attach_for_qemu, begin_write


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER)


@pytest.fixture
def source(cluster):
    return Client(cluster.create_attached_volume("vm", MIB))


def write_and_disconnect(client):
    client.write(0, b"source")
    client.handle.shutdown()


@needs_root
@expect_failure("the margin for clock drift grows with the duration of the cut")
def test_destination_is_cut_from_the_gateway_at_the_switchover(cluster, source):
    source.write(0, b"before")
    destination = Client(attach_through_relay(cluster, "vm"))
    relay_pid = cluster.run_json("relay", "list")[0]["pid"]
    port, gateway_host = re.search(rf":(\d+) +(\S+):{NBD_PORT} .*pid={relay_pid},",
                                   run_tool("ss", "-Htnp")).groups()
    with drop_matching_packets(f"ip saddr {gateway_host} tcp dport {port}",
                               f"ip daddr {gateway_host} tcp sport {port}",
                               f"ip daddr {gateway_host} tcp dport {NBD_PORT} tcp flags syn"):
        # The gap counts from this write's arrival. Awaiting its reply would make it depend on load.
        source_cookie = source.begin_write(0, b"source")
        time.sleep(0.01)
        cookie = destination.begin_write(0, b"destination")
        assert get_outcome(source, source_cookie, TIMEOUT_SECONDS) == "ok"
        assert get_outcome(destination, cookie, 35) == "timeout"

    outcome = get_outcome(destination, cookie, TIMEOUT_SECONDS)
    check_promise(outcome == "ok", f"outcome={outcome}")


@expect_failure("the relay sees no socket of another network namespace")
def test_relay_restarts_while_a_destination_in_a_container_waits(cluster, source):
    if subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        pytest.skip("cannot create a network namespace")
    with subprocess.Popen(["unshare", "--net", "qemu-io", "--image-opts", attach_for_qemu(cluster)],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as destination:
        read_output(destination)
        restart_relay(cluster)
        write_and_disconnect(source)
        time.sleep(3)

        output = write_pattern(destination, 1)
        check_promise("wrote" in output, output)


@expect_failure("a restarted relay polls no version for a guest that has not reconnected")
def test_first_write_after_a_migration_waits_for_a_cluster_restart(cluster, source):
    with run_guest(attach_for_qemu(cluster)) as destination:
        restart_relay(cluster)
        write_and_disconnect(source)
        time.sleep(3)
        cluster.stop_all()
        begin_write(destination, 1)
        time.sleep(1)
        cluster.start_all()

        output = read_output(destination)
        check_promise("wrote" in output, output)


@expect_failure("a guest that has repeated its handshake counts as one that resends a write")
def test_destination_repeats_its_handshake_after_a_relay_kill(cluster, source):
    uri = attach_through_relay(cluster, "vm")
    destination = Client(uri)
    kill_relay(cluster)
    del destination  # As QEMU closes a connection without a reply to GO.
    cluster.run("relay", "start")
    destination = Client(uri)
    write_and_disconnect(source)
    time.sleep(3)

    outcome = try_write(destination, TIMEOUT_SECONDS)
    check_promise(outcome == "ok", f"outcome={outcome}")
