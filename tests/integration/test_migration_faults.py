"""Faults that must not displace the destination of a migration whose source stays stopped."""

import time

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.qemu_process import run_qemu
from harness.scenarios import SMALL_CLUSTER, get_outcome, try_write
from known_issues.test_refused_writers import format_direct_drive
from test_hypervisor_settings import attach_through_relay
from test_relay_writers import restart_relay
from test_replaced_relay import pause_process


@pytest.mark.parametrize("restarts", [False, True])
def test_relay_restart(start_cluster, restarts):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", MIB)
    with (run_qemu(format_direct_drive(uri)) as source,
          run_qemu(cluster.attach("vm", "--format=qemu") + " -incoming defer") as target):
        source.start_slow_migration(target)
        if restarts:
            restart_relay(cluster)
        time.sleep(6)
        assert "wrote" in source.run_io("write -P 1 0 4k")
        time.sleep(3)
        source.finish_migration(target)
        outputs = [target.run_io("write 0 4k") for _ in range(2)]
        assert all("wrote" in output for output in outputs), outputs


@pytest.mark.parametrize("restarts", [False, True])
def test_metadata_restart(start_cluster, restarts):
    cluster = start_cluster(**SMALL_CLUSTER)
    names = ["gateway-0"] + (cluster.get_node_names("metadata") if restarts else [])
    source = Client(cluster.create_attached_volume("vm", MIB))
    destination = Client(attach_through_relay(cluster, "vm"))
    time.sleep(0.1)
    source.write(0, b"source")
    cluster.kill_nodes(*names)
    cookie = destination.begin_write(0, b"destination")
    time.sleep(2)
    cluster.start_nodes(*reversed(names))
    outcome = get_outcome(destination, cookie, 20)
    assert outcome == "ok"


def test_relay_pause_before_the_switchover(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", MIB))
    destination = Client(attach_through_relay(cluster, "vm"))
    with pause_process(cluster.run_json("relay", "list")[0]["pid"]):
        time.sleep(2.5)
        source.write(0, b"during the pause")
    time.sleep(1)
    source.write(0, b"before the switchover")

    assert try_write(destination, 20) == "ok"
