"""A migration's destination without a relay, and a duplicate with one, after the source's close."""

from urllib.parse import urlsplit

import pytest

from harness.cluster import MIB
from harness.relay import (attach_for_qemu, begin_write, has_output, read_output, run_guest,
                           write_pattern)
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until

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
