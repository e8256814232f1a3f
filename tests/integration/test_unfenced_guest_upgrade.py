"""A guest that a handover of release 0.4.0 has unfenced, during the upgrade of its relay."""

import pytest

from harness.cluster import MIB, Cluster
from harness.relay import attach_for_qemu, run_guest, write_pattern
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER

pytestmark = pytest.mark.previous_release


@pytest.mark.parametrize("was_fenced", [False, True])
def test_owner_writes_after_the_upgrade_of_its_relay(scratch_directory, was_fenced):
    with run_release("0.4.0", scratch_directory, **SMALL_CLUSTER) as old_cluster:
        old_cluster.run("volume", "create", "vm", "--size", MIB)
        with run_guest(attach_for_qemu(old_cluster)) as owner:
            assert "wrote" in write_pattern(owner, 1)
            if was_fenced:
                old_cluster.attach("vm")
                old_cluster.run("volume", "handover", "vm", "--client", 1)
                assert "not permitted" in write_pattern(owner, 2)
                old_cluster.run("volume", "handover", "vm", "--client", 0)
            assert "wrote" in write_pattern(owner, 3)

            Cluster(old_cluster.directory).run("relay", "restart")

            output = write_pattern(owner, 4)
            assert old_cluster.get_clients("vm")[0]["is_owner"]
    assert "wrote" in output, f"the owner's write failed: {output}"


def test_fenced_guest_stays_fenced_after_the_upgrade_of_its_relay(scratch_directory):
    with run_release("0.4.0", scratch_directory, **SMALL_CLUSTER) as old_cluster:
        old_cluster.run("volume", "create", "vm", "--size", MIB)
        with run_guest(attach_for_qemu(old_cluster)) as guest:
            assert "wrote" in write_pattern(guest, 1)
            old_cluster.attach("vm")
            old_cluster.run("volume", "handover", "vm", "--client", 1)
            assert "not permitted" in write_pattern(guest, 2)

            Cluster(old_cluster.directory).run("relay", "restart")

            assert "not permitted" in write_pattern(guest, 3)
            old_cluster.run("volume", "handover", "vm", "--client", 0)
            assert "not permitted" in write_pattern(guest, 4)
