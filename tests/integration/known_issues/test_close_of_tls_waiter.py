"""A forwarded direct waiter exits, and its holder receives the FIN after the TLS close_notify."""

import shutil
import subprocess
import time

import pytest

from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.gateway_group import NBD_PORT
from harness.known_issue import expect_failure
from harness.relay import attach_for_qemu, run_guest
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from known_issues.test_unseen_close import check_write_needs_no_handover
from test_default_failover import check_guest_is_served_by, start_guest
from test_nbd_tls import get_qemu_options
from test_uri_gateway import enable_tls


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@expect_failure("the holder ends the connection at close_notify, while the socket is still open")
def test_guest_migrates_after_the_exit_of_a_waiter(start_cluster, relay_directory, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    enable_tls(cluster, "gateway-0")
    enable_tls(cluster, "gateway-1")
    source = start_guest(cluster, relay_directory)
    cluster.run("volume", "move", "vm", "--gateway", "gateway-1")
    check_guest_is_served_by(cluster, source, "gateway-1")
    shutil.copy(cluster.directory / "credentials/authority.crt", tmp_path / "ca-cert.pem")
    credentials, options = get_qemu_options(cluster.attach("vm"), tmp_path)
    holder_host = cluster.get_nodes()["gateway-1"]["host"]
    fin_rule = f"ip daddr {holder_host} tcp dport {NBD_PORT} tcp flags & fin == fin"
    command = ["qemu-io", credentials, "--image-opts", options, "-c", "write 0 4k"]
    with subprocess.Popen(command) as waiter:
        try:
            wait_until(lambda: cluster.get_clients("vm")[1]["is_waiting"], "the client waits")
            with drop_matching_packets(fin_rule):
                waiter.kill()
                time.sleep(0.1)
        finally:
            waiter.kill()

    with run_guest(attach_for_qemu(cluster)) as destination:
        source.disconnect()
        wait_until(lambda: not cluster.get_clients("vm")[0]["is_owner"], "the lock is released")

        check_write_needs_no_handover(cluster, destination, client=2)
