"""Guests of relays that have opened their volume before format version 5."""

import pytest

from harness.cluster import MIB, Cluster
from harness.relay import attach_for_qemu, run_guest, run_io, write_pattern
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER
from test_relay_upgrade import upgrade_cluster

pytestmark = pytest.mark.previous_release


@pytest.fixture
def cluster(scratch_directory):
    with run_release("0.4.0", scratch_directory, **SMALL_CLUSTER) as old_cluster:
        old_cluster.run("volume", "create", "vm", "--size", MIB)
        cluster = Cluster(old_cluster.directory)
        upgrade_cluster(cluster, ["metadata", "storage", "worker", "gateway"])
        yield cluster


def test_handover_fences_an_idle_guest(cluster):
    with run_guest(attach_for_qemu(cluster)) as stale_guest:
        with run_guest(attach_for_qemu(cluster)) as replacement:
            upgrade_cluster(cluster, ["finalize"])
            cluster.run("volume", "handover", "vm", "--client", 1)
            assert "wrote" in write_pattern(replacement, 2)

        assert "not permitted" in write_pattern(stale_guest, 9)


def test_handover_does_not_select_the_idle_source(cluster):
    options = attach_for_qemu(cluster)
    with run_guest(options) as source, run_guest(options) as destination:
        assert "wrote" in write_pattern(destination, 1)
        upgrade_cluster(cluster, ["finalize"])
        assert "wrote" in write_pattern(destination, 2)

        cluster.run("volume", "handover", "vm", "--client", 0)

        assert "wrote" in write_pattern(destination, 3)
        assert "not permitted" in write_pattern(source, 9)


@pytest.mark.parametrize("writer_index", [0, 1], ids=["replacement", "migration"])
def test_relay_restart_after_finalization_keeps_the_order_of_its_guests(scratch_directory,
                                                                        writer_index):
    with run_release("0.4.0", scratch_directory, **SMALL_CLUSTER) as old_cluster:
        old_cluster.run("volume", "create", "vm", "--size", MIB)
        options = attach_for_qemu(old_cluster)
        with run_guest(options) as older_guest, run_guest(options) as newer_guest:
            assert "wrote" in write_pattern([older_guest, newer_guest][writer_index], 1)
            cluster = Cluster(old_cluster.directory)
            upgrade_cluster(cluster,
                            ["metadata", "storage", "worker", "gateway", "finalize", "relay"])
            for guest in (older_guest, newer_guest):
                assert "read 4096" in run_io(guest, "read 0 4k")

            cluster.run("volume", "handover", "vm", "--client", 0)

            assert "not permitted" in write_pattern(older_guest, 2)
            assert "wrote" in write_pattern(newer_guest, 3)
