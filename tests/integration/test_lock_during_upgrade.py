"""The ownership lock with the guests, relays and gateways of release 0.3.0."""

import time

import pytest

from harness.cluster import MIB, Cluster
from harness.relay import (attach_for_qemu, begin_write, get_relay, has_output, pause_process,
                           read_output, restart_relay, run_guest, run_io, write_pattern)
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_guest_ownership import DELIVERY_SECONDS, has_waiter
from test_relay_upgrade import CLUSTER_STEPS, upgrade_cluster

pytestmark = pytest.mark.previous_release

REVOCATION_CHECK_SECONDS = 20  # An idle relay checks its URIs within it.


@pytest.fixture
def old_cluster(scratch_directory):
    with run_release("0.3.0", scratch_directory, **SMALL_CLUSTER) as cluster:
        cluster.run("volume", "create", "vm", "--size", MIB)
        yield cluster


@pytest.fixture
def inherited(old_cluster):
    """The upgraded cluster, an owner that has started before the upgrade, and its options."""
    cluster, options = Cluster(old_cluster.directory), attach_for_qemu(old_cluster)
    with run_guest(options) as guest:
        assert "wrote" in write_pattern(guest, 1)
        upgrade_cluster(cluster, ["relay", *CLUSTER_STEPS])
        assert "wrote" in write_pattern(guest, 1)
        yield cluster, guest, options


def test_new_relay_separates_its_guests_for_an_old_gateway(old_cluster):
    cluster = Cluster(old_cluster.directory)
    options = attach_for_qemu(cluster)
    with run_guest(options) as owner, run_guest(options) as duplicate:
        assert "wrote" in write_pattern(owner, 1)
        begin_write(duplicate, 9)
        assert not has_output(duplicate, 3 * DELIVERY_SECONDS)
        old_cluster.restart_gateways()
        restart_relay(cluster)
        assert "wrote" in write_pattern(owner, 2)
        assert "not permitted" in read_output(duplicate)
        with run_guest(options) as destination:
            begin_write(destination, 3)
            owner.kill()
            assert "wrote" in read_output(destination)
        assert "not permitted" in write_pattern(duplicate, 9)


def test_duplicate_does_not_replace_a_disconnected_inherited_owner(inherited):
    cluster, owner, options = inherited
    with run_guest(options) as duplicate:
        with pause_process(owner.pid):
            restart_relay(cluster, kills_store=True)
            cluster.restart_gateways()
            begin_write(duplicate, 9)
            wait_until(lambda: has_waiter(cluster) or has_output(duplicate, 0), "the write arrives")
        assert "wrote" in write_pattern(owner, 2)
        assert "not permitted" in read_output(duplicate)


def test_handover_does_not_unfence_an_inherited_guest(inherited):
    cluster, stale_guest, options = inherited
    cluster.attach("vm")
    for client in (1, 0):
        cluster.run("volume", "handover", "vm", "--client", client)
    assert "not permitted" in write_pattern(stale_guest, 9)
    with run_guest(options) as replacement:
        assert "wrote" in write_pattern(replacement, 2)


def test_revoked_guest_does_not_write_with_a_later_client(inherited):
    cluster, stale_guest, _ = inherited
    cluster.attach("vm")
    cluster.run("volume", "detach", "vm", "--client", 0, "--force")
    name = get_relay(cluster)["name"]
    restart_relay(cluster, kills_store=True)
    with pause_process(stale_guest.pid):
        time.sleep(REVOCATION_CHECK_SECONDS)
        options = attach_for_qemu(cluster)
    assert get_relay(cluster)["name"] == name
    begin_write(stale_guest, 9)
    assert not has_output(stale_guest, 20) or "wrote" not in read_output(stale_guest)
    with run_guest(options) as replacement:
        assert "fail" not in run_io(replacement, "read -P 1 0 4k")
