"""A relay restarts, and its record of a guest is missing or wrong. Needs root."""

import contextlib
import errno
import os
import signal
import subprocess
import time
import uuid
from pathlib import Path

import pytest

from harness.client import Client
from harness.cluster import BINARY, MIB
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from known_issues.test_libvirt_domain import kill_relay
from test_relay_writers import read_output, run_guest, write_pattern
from test_replaced_relay import attach_for_qemu, begin_write, pause_process

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER)


@pytest.fixture
def source(cluster):
    client = Client(cluster.create_attached_volume("vm", MIB))
    client.write(0, b"before")
    return client


@contextlib.contextmanager
def freeze_process(pid):
    """Freezes `pid` in a new child of its cgroup, as `systemctl freeze` or `docker pause` does."""
    mounts = [line.split() for line in Path("/proc/mounts").read_text().splitlines()]
    root = next((fields[1] for fields in mounts if fields[2] == "cgroup2"), None)
    if root is None:
        pytest.skip("cgroup2 is not mounted")
    parent = Path(root + Path(f"/proc/{pid}/cgroup").read_text().split("0::")[-1].strip())
    group = parent / f"caldera-test-{uuid.uuid4().hex}"
    try:
        group.mkdir()
    except OSError as error:
        pytest.skip(f"cannot create a cgroup: {error}")
    try:
        (group / "cgroup.procs").write_text(str(pid))
        (group / "cgroup.freeze").write_text("1")
        wait_until(lambda: "frozen 1" in (group / "cgroup.events").read_text(), "it is frozen")
        yield
    finally:
        (parent / "cgroup.procs").write_text(str(pid))
        group.rmdir()


@pytest.mark.parametrize("suspend_process", [pause_process, freeze_process])
def test_suspended_destination_resends_its_first_write(cluster, source, suspend_process):
    with run_guest(attach_for_qemu(cluster)) as destination:
        os.kill(cluster.run_json("relay", "list")[0]["pid"], signal.SIGSTOP)
        begin_write(destination, 1)
        time.sleep(0.5)
        with suspend_process(destination.pid):
            time.sleep(1)
            source.write(0, b"source")
            kill_relay(cluster)
            cluster.run("relay", "start")
            time.sleep(2)
        output = read_output(destination)

        assert source.read(0, 6) == b"source", output


@contextlib.contextmanager
def run_relay(cluster, has_pid_namespace):
    """Kills the relay on exit."""
    prefix = ["unshare", "--pid", "--fork", "--mount-proc"] if has_pid_namespace else []
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("cannot create a PID namespace")
    name = cluster.run_json("relay", "list")[0]["name"]
    with subprocess.Popen([*prefix, BINARY, "relay", "run", name], stderr=subprocess.PIPE) as relay:
        try:
            assert b"relay starting" in relay.stderr.readline()
            yield
        finally:
            kill_relay(cluster)


@pytest.mark.parametrize("has_pid_namespace", [False, True])
def test_first_write_is_resent_to_a_relay_in_a_container(cluster, source, has_pid_namespace):
    options = attach_for_qemu(cluster)
    kill_relay(cluster)
    with contextlib.ExitStack() as stack:
        with run_relay(cluster, has_pid_namespace):
            destination = stack.enter_context(run_guest(options))
        begin_write(destination, 1)
        time.sleep(1)
        source.write(0, b"source")
        time.sleep(1)
        with run_relay(cluster, has_pid_namespace):
            output = read_output(destination)

        assert source.read(0, 6) == b"source", output


def test_migration_and_writer_survive_restarts_of_a_relay_in_a_container(cluster, source):
    options = attach_for_qemu(cluster)
    kill_relay(cluster)
    with contextlib.ExitStack() as stack:
        with run_relay(cluster, has_pid_namespace=True):
            destination = stack.enter_context(run_guest(options))
        with run_relay(cluster, has_pid_namespace=True):
            source.write(0, b"source")
            time.sleep(3)
            assert "wrote" in write_pattern(destination, 1)
        begin_write(destination, 2)
        with run_relay(cluster, has_pid_namespace=True):
            assert "wrote" in read_output(destination)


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
        for writers_path in directory.glob("*.writers"):
            writers_path.write_text(writers_path.read_text().rstrip())
    path = directory / "padding"
    try:
        path.write_bytes(bytes(MIB))
    except OSError as error:
        assert error.errno == errno.ENOSPC
    yield
    path.unlink()


@pytest.mark.parametrize("allows_overwrite", [False, True])
def test_only_guest_first_wrote_while_the_file_system_was_full(cluster, small_relay_directory,
                                                               allows_overwrite):
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_guest(attach_for_qemu(cluster)) as guest:
        with fill_file_system(small_relay_directory, allows_overwrite):
            assert "wrote" in write_pattern(guest, 1)
        time.sleep(3)
        assert "wrote" in write_pattern(guest, 2)
        kill_relay(cluster)
        begin_write(guest, 3)
        time.sleep(1)
        cluster.run("relay", "start")

        outputs = [read_output(guest), write_pattern(guest, 4)]
        assert all("wrote" in output for output in outputs), outputs


@pytest.mark.parametrize("allows_overwrite", [False, True])
def test_destination_started_while_the_file_system_was_full(
        cluster, source, small_relay_directory, allows_overwrite):
    options = attach_for_qemu(cluster)
    with contextlib.ExitStack() as stack:
        with fill_file_system(small_relay_directory, allows_overwrite):
            destination = stack.enter_context(run_guest(options))
        time.sleep(3)
        kill_relay(cluster)
        begin_write(destination, 1)
        time.sleep(1)
        source.write(0, b"source")
        cluster.run("relay", "start")
        output = read_output(destination)

        assert source.read(0, 6) == b"source", output


def test_relay_restarts_while_the_file_system_is_full(cluster, source, small_relay_directory):
    options = attach_for_qemu(cluster)
    with fill_file_system(small_relay_directory, True), run_guest(options) as destination:
        kill_relay(cluster)
        begin_write(destination, 1)
        time.sleep(1)
        source.write(0, b"source")
        with run_relay(cluster, has_pid_namespace=False):
            output = read_output(destination)

        assert source.read(0, 6) == b"source", output
