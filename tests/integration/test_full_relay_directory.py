"""A relay whose file system is full. Needs root."""

import contextlib
import errno
import subprocess

import pytest

from harness.cluster import MIB
from harness.relay import (attach_for_qemu, begin_write, has_output, read_output, restart_relay,
                           run_guest, write_pattern)
from test_guest_ownership import cluster, fence_guest

__all__ = ["cluster"]  # A fixture.


@pytest.fixture
def small_relay_directory(relay_directory, cluster):
    command = ["mount", "-t", "tmpfs", "-o", "size=256k", "tmpfs", relay_directory]
    if subprocess.run(command).returncode != 0:
        pytest.skip("cannot mount a tmpfs")
    yield relay_directory
    for relay in cluster.run_json("relay", "list"):
        cluster.run("relay", "remove", relay["name"], "--force")
    subprocess.run(["umount", "--lazy", relay_directory], check=True)


@contextlib.contextmanager
def fill_file_system(directory, allows_overwrite):
    """Without `allows_overwrite`, a store in place fails too, as with copy-on-write."""
    if not allows_overwrite:
        [guests_path] = directory.glob("*.guests")
        guests_path.write_text(guests_path.read_text().rstrip())
    path = directory / "padding"
    with pytest.raises(OSError) as raised:
        path.write_bytes(bytes(MIB))
    assert raised.value.errno == errno.ENOSPC
    yield
    path.unlink()


@pytest.mark.parametrize("allows_overwrite", [False, True])
def test_running_guest_needs_no_free_space(cluster, small_relay_directory, allows_overwrite):
    with run_guest(attach_for_qemu(cluster)) as guest:
        with fill_file_system(small_relay_directory, allows_overwrite):
            assert "wrote" in write_pattern(guest, 1)
        restart_relay(cluster, kills_store=True)
        assert "wrote" in write_pattern(guest, 2)


def test_guests_start_and_relay_restarts_without_free_space(cluster, small_relay_directory):
    options = attach_for_qemu(cluster)
    with (fill_file_system(small_relay_directory, True), run_guest(options) as owner,
          run_guest(options) as duplicate):
        assert "wrote" in write_pattern(owner, 1)
        restart_relay(cluster, kills_store=True)
        fence_guest(cluster, owner, duplicate)


def test_first_write_waits_until_its_guest_is_recorded(cluster, small_relay_directory):
    options = attach_for_qemu(cluster)
    with contextlib.ExitStack() as stack:
        with fill_file_system(small_relay_directory, False):
            guest = stack.enter_context(run_guest(options))
            begin_write(guest, 1)
            assert not has_output(guest, 2)
        assert "wrote" in read_output(guest)
        restart_relay(cluster, kills_store=True)
        assert "wrote" in write_pattern(guest, 2)
