"""A guest that has been writing since before the upgrade from release 0.3.0."""

import time

import pytest

from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER, try_write
from test_relay_upgrade import upgrade_cluster

pytestmark = pytest.mark.previous_release

WRITE_SECONDS = 10  # A gateway renews its session many times within it.


def test_owner_keeps_the_lock_across_a_gateway_restart_after_the_finalization(scratch_directory):
    with run_release("0.3.0", scratch_directory, **SMALL_CLUSTER) as old_cluster:
        uri = old_cluster.create_attached_volume("vm", MIB)
        Client(uri).write(0, b"owner")
        cluster = Cluster(old_cluster.directory)
        upgrade_cluster(cluster, ["metadata", "storage", "worker", "gateway"])
        owner = Client(uri)
        owner.write(0, b"owner")
        upgrade_cluster(cluster, ["finalize"])
        for _ in range(WRITE_SECONDS):
            time.sleep(1)
            owner.write(0, b"owner")
        cluster.restart_gateways()

        assert try_write(Client(cluster.attach("vm")), 5) == "timeout"
        Client(uri).write(0, b"owner")
