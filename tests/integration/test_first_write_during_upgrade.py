"""A guest's first write while its gateway restarts for the upgrade from release 0.2.0."""

import signal
import time

import pytest

from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.releases import run_release
from harness.scenarios import get_outcome
from test_hypervisor_settings import attach_through_relay
from test_replaced_relay import pause_process

pytestmark = pytest.mark.previous_release


@pytest.mark.parametrize("is_source_resumed", [False, True])
def test_first_write_waits_for_the_upgrade_of_its_gateway(scratch_directory, is_source_resumed):
    with run_release("0.2.0", scratch_directory) as old_cluster:
        cluster = Cluster(old_cluster.directory)
        source_uri = cluster.create_attached_volume("vm", MIB, "--gateway", "gateway-0")
        Client(source_uri).write(0, b"before")
        guest = Client(attach_through_relay(cluster, "vm"))
        guest.read(0, 1)
        time.sleep(2)

        cluster.kill_nodes("gateway-0", signal_number=signal.SIGTERM)
        cookie = guest.begin_write(0, b"guest!")
        assert not guest.poll_reply(cookie, 1)
        with pause_process(cluster.run_json("relay", "list")[0]["pid"]):
            cluster.start_nodes("gateway-0")
            source = Client(source_uri)
            if is_source_resumed:
                source.write(0, b"source")

        assert (get_outcome(guest, cookie, 60), source.read(0, 6)) == (
            ("EPERM", b"source") if is_source_resumed else ("ok", b"guest!"))
