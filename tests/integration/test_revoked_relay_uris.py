"""A relay whose URIs have been revoked with `volume detach --client`."""

import fcntl
import os
import time

import pytest

from harness.cluster import MIB
from harness.relay import (attach_for_qemu, get_relay, pause_process, restart_relay, run_guest,
                           run_io, write_in_new_process, write_pattern)
from harness.scenarios import SMALL_CLUSTER

OBSERVATION_SECONDS = 20  # A relay first checks its URIs after 5 s and after 15 s.


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    attach_for_qemu(cluster)
    return cluster


def test_libvirt_element_works_after_the_revocation_of_a_later_client(cluster):
    attach_for_qemu(cluster)
    cluster.run("volume", "detach", "vm", "--client", 1)

    output = write_in_new_process(f"nbd+unix:///?socket={get_relay(cluster)['socket']}", 1)
    assert "wrote" in output, output


def test_revoked_libvirt_guest_does_not_reconnect_with_an_earlier_uri(cluster):
    attach_for_qemu(cluster)
    with run_guest(f"driver=nbd,server.type=unix,server.path={get_relay(cluster)['socket']}"
                   ) as guest:
        assert "wrote" in write_pattern(guest, 1)
        cluster.run("volume", "detach", "vm", "--client", 1, "--force")
        restart_relay(cluster, kills_store=True)

        assert "wrote" not in write_pattern(guest, 2)
        assert "wrote" in write_in_new_process(
            f"nbd+unix:///?socket={get_relay(cluster)['socket']}", 3)
        assert "wrote" not in write_pattern(guest, 2)


def test_relay_keeps_its_files_while_a_command_holds_the_lock(cluster, relay_directory):
    """`relay add` and `relay restart` hold that lock, and fail if the files disappear."""
    relay = get_relay(cluster)
    descriptor = os.open(relay_directory, os.O_RDONLY)
    try:
        with pause_process(relay["pid"]):
            cluster.run("volume", "detach", "vm", "--client", 0)
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        for _ in range(OBSERVATION_SECONDS):
            time.sleep(1)
            assert (relay_directory / f"{relay['name']}.json").exists()
    finally:
        os.close(descriptor)


def test_revoked_guest_gets_errors_after_a_restart_of_its_relay(cluster):
    with run_guest(attach_for_qemu(cluster)) as guest:
        assert "wrote" in write_pattern(guest, 1)
        cluster.run("volume", "detach", "vm", "--force")

        restart_relay(cluster)

        assert "not permitted" in write_pattern(guest, 2)


def test_detached_guest_gets_errors_after_a_kill_of_both_relay_processes(cluster):
    with run_guest(attach_for_qemu(cluster)) as guest:
        assert "wrote" in write_pattern(guest, 1)
        cluster.run("volume", "detach", "vm", "--force")
        for kills_store in (True, False, True):
            restart_relay(cluster, kills_store)

            assert "not permitted" in write_pattern(guest, 2)
            assert "not permitted" in run_io(guest, "read 0 4k")
