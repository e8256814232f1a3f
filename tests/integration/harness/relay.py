"""Relays, their faults, and qemu-io as a guest with the printed settings."""

import contextlib
import os
import re
import select
import shlex
import signal
import subprocess
import time
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.client import BLOCK_SIZE
from harness.cluster import BINARY, Cluster
from harness.qemu_disk import PROMPT
from harness.waiting import TIMEOUT_SECONDS, wait_until

QemuIo = subprocess.Popen[bytes]


def attach_for_qemu(cluster: Cluster) -> str:
    """Returns the options of the NBD node for a new client of the volume `vm`."""
    return shlex.split(cluster.attach("vm", "--format=qemu"))[1]


def has_output(guest: QemuIo, timeout_seconds: float) -> bool:
    return bool(select.select([guest.stdout], [], [], timeout_seconds)[0])


def read_output(guest: QemuIo) -> str:
    output = b""
    while not output.endswith(PROMPT):
        assert has_output(guest, TIMEOUT_SECONDS), f"qemu-io hangs: {output!r}"
        data = os.read(guest.stdout.fileno(), 4096)
        assert data, f"qemu-io exited: {output!r}"
        output += data
    return output.decode()


def run_io(guest: QemuIo, command: str) -> str:
    os.write(guest.stdin.fileno(), f"{command}\n".encode())
    return read_output(guest)


def begin_write(guest: QemuIo, pattern: int) -> None:
    os.write(guest.stdin.fileno(), f"write -P {pattern} 0 {BLOCK_SIZE}\n".encode())


def write_pattern(guest: QemuIo, pattern: int) -> str:
    begin_write(guest, pattern)
    return read_output(guest)


@contextlib.contextmanager
def run_guest(image_options: str, prefix: tuple[str, ...] = ()) -> Iterator[QemuIo]:
    """Kills the guest on exit, so that it sends no DISC."""
    with subprocess.Popen([*prefix, "qemu-io", "--image-opts", image_options],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT) as guest:
        try:
            assert read_output(guest) == PROMPT.decode()
            yield guest
        finally:
            guest.kill()


def write_in_new_process(uri: str, pattern: int) -> str:
    result = subprocess.run(["qemu-io", "-f", "raw", "-c", f"write -P {pattern} 0 4k", uri],
                            capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    return result.stdout + result.stderr


@contextlib.contextmanager
def pause_process(pid: int) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(0.2)
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def freeze_process(pid: int) -> Iterator[None]:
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


def kill_process(pid: int) -> None:
    """Returns once the process has exited."""
    with contextlib.suppress(ProcessLookupError), open(os.pidfd_open(pid), "rb", 0) as pidfd:
        signal.pidfd_send_signal(pidfd.fileno(), signal.SIGKILL)
        assert select.select([pidfd], [], [], TIMEOUT_SECONDS)[0]


def find_store_pid(relay: dict) -> int | None:
    """Returns the descriptor store of an entry of `relay list`."""
    path = Path(relay["socket"]).with_suffix(".fds")
    listeners = subprocess.check_output(["ss", "-Hxlp", "src", path], text=True)
    match = re.search(r"pid=(\d+)", listeners)
    return match and int(match[1])


def kill_relay_processes(relay: dict, kills_store: bool) -> None:
    if kills_store:
        os.kill(relay["pid"], signal.SIGSTOP)  # It would replace the store.
        kill_process(find_store_pid(relay))
    kill_process(relay["pid"])


def get_relay(cluster: Cluster) -> dict:
    [relay] = cluster.run_json("relay", "list")
    return relay


def kill_relay(cluster: Cluster, kills_store: bool = False) -> None:
    """With `kills_store`, the guests lose their connections."""
    kill_relay_processes(get_relay(cluster), kills_store)


def restart_relay(cluster: Cluster, kills_store: bool = False) -> None:
    kill_relay(cluster, kills_store)
    cluster.run("relay", "start")


@contextlib.contextmanager
def run_relay_in_pid_namespace(cluster: Cluster) -> Iterator[None]:
    """The relay must be stopped. On exit, all processes of the namespace are killed."""
    prefix = ["unshare", "--pid", "--fork", "--mount-proc"]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("cannot create a PID namespace")
    if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 9):
        pytest.skip("needs Linux 6.9")
    with subprocess.Popen([*prefix, BINARY, "relay", "run", get_relay(cluster)["name"]],
                          stderr=subprocess.PIPE) as relay:
        try:
            assert b"relay starting" in relay.stderr.readline()
            yield
        finally:
            kill_relay(cluster)
