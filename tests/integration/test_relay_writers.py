"""The order of the guests of one relay."""

import contextlib
import os
import shlex
import signal
import subprocess
from collections.abc import Iterator

from harness.client import BLOCK_SIZE, Client, expect_nbd_error
from harness.cluster import MIB, Cluster
from harness.qemu_disk import PROMPT
from test_hypervisor_settings import attach_through_relay


def read_output(guest: subprocess.Popen[bytes]) -> str:
    output = b""
    while not output.endswith(PROMPT):
        data = os.read(guest.stdout.fileno(), 4096)
        assert data, f"qemu-io exited: {output!r}"
        output += data
    return output.decode()


def write_pattern(guest: subprocess.Popen[bytes], pattern: int) -> str:
    os.write(guest.stdin.fileno(), f"write -P {pattern} 0 {BLOCK_SIZE}\n".encode())
    return read_output(guest)


@contextlib.contextmanager
def run_guest(image_options: str) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(["qemu-io", "--image-opts", image_options], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as guest:
        try:
            read_output(guest)
            yield guest
        finally:
            guest.kill()


def restart_relay(cluster: Cluster) -> None:
    os.kill(cluster.run_json("relay", "list")[0]["pid"], signal.SIGKILL)
    cluster.run("relay", "start")


def test_displaced_guests_stay_displaced_across_relay_restarts(cluster: Cluster) -> None:
    cluster.run("volume", "create", "vm", "--size", MIB)
    options = shlex.split(cluster.attach("vm", "--format=qemu"))[1]
    with run_guest(options) as first, run_guest(options) as second, run_guest(options) as third:
        assert "wrote" in write_pattern(first, 1)
        assert "wrote" in write_pattern(second, 2)
        restart_relay(cluster)
        assert "not permitted" in write_pattern(first, 3)
        assert "wrote" in write_pattern(second, 4)

        restart_relay(cluster)
        assert "wrote" in write_pattern(third, 5)
        assert "not permitted" in write_pattern(second, 6)
        assert "not permitted" in write_pattern(first, 7)
    assert Client(cluster.attach("vm")).read(0, 1) == b"\5"


def test_later_writer_displaces_a_guest_that_connected_after_it(cluster: Cluster) -> None:
    cluster.run("volume", "create", "vm", "--size", MIB)
    uri = attach_through_relay(cluster, "vm")
    later_writer, first_writer = Client(uri), Client(uri)
    first_writer.write(0, b"first")
    later_writer.write(0, b"later")
    with expect_nbd_error("EPERM"):
        first_writer.write(0, b"first")
    assert first_writer.read(0, 5) == b"later"
