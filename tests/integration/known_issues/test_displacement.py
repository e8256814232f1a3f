"""Stale writes that a gateway cannot distinguish from those of a new client."""

import os
import signal
import time

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import TIMEOUT_SECONDS
from test_relay_writers import read_output, restart_relay, run_guest, write_pattern
from test_replaced_relay import attach_for_qemu, begin_write, pause_process


@expect_failure("a client without a relay resends a write without its age")
def test_resent_first_write_does_not_displace_a_resumed_source(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source_uri = cluster.create_attached_volume("vm", MIB)
    Client(source_uri).write(0, b"before")
    destination_uri = cluster.attach("vm")
    destination = Client(destination_uri)
    cluster.restart_gateways()
    assert try_write(destination, TIMEOUT_SECONDS) != "ok"
    time.sleep(1)
    source = Client(source_uri)
    source.write(0, b"source")
    try_write(Client(destination_uri), TIMEOUT_SECONDS)

    check_promise(try_write(source, TIMEOUT_SECONDS) == "ok", "the source is displaced")


@expect_failure("a restarted relay that has the writer orders its guests by their arrival")
def test_resent_first_write_does_not_displace_a_source_on_the_same_relay(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with (run_guest(attach_for_qemu(cluster)) as source,
          run_guest(attach_for_qemu(cluster)) as destination):
        assert "wrote" in write_pattern(source, 1)
        os.kill(cluster.run_json("relay", "list")[0]["pid"], signal.SIGSTOP)
        begin_write(destination, 2)
        time.sleep(1)
        with pause_process(destination.pid):
            restart_relay(cluster)
            assert "wrote" in write_pattern(source, 3)

        check_promise("wrote" not in read_output(destination), "the earlier write applied last")
