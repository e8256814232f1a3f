"""Exports and imports with signals, non-blocking pipes and concurrent commands."""

import contextlib
import os
import signal
import subprocess
import time

import pytest

from harness.client import BLOCK_SIZE
from harness.cluster import BINARY
from harness.waiting import TIMEOUT_SECONDS, wait_until
from test_s3_faults import DATA, cluster, server

__all__ = ["cluster", "server"]  # Fixtures.


@contextlib.contextmanager
def start_command(cluster, *arguments, **options):
    command = [BINARY, "--config", cluster.directory / "client.toml", "--timeout", TIMEOUT_SECONDS]
    with subprocess.Popen(list(map(str, [*command, *arguments])), stderr=subprocess.PIPE,
                          **options) as process:
        try:
            yield process
        finally:
            process.kill()


def check_exit_after_signal(process):
    process.send_signal(signal.SIGTERM)
    assert process.wait(TIMEOUT_SECONDS) == 1
    assert b"interrupted by a signal" in process.stderr.read()


def test_export_of_a_trashed_volume_removes_its_snapshot(cluster):
    cluster.run("volume", "detach", "vm")
    with start_command(cluster, "volume", "export", "vm", "-", stdout=subprocess.PIPE) as export:
        assert export.stdout.read(BLOCK_SIZE)
        cluster.run("trash", "move", "vm")
        message = export.communicate(timeout=TIMEOUT_SECONDS)[1].decode()
    cluster.run("trash", "restore", "vm")

    names = {snapshot["name"] for snapshot in cluster.run_json("snapshot", "list")} - {"first"}
    assert not names, f"{names} remains: {message}"


def test_export_of_a_thin_volume_to_s3_ends_after_a_signal(cluster, server):
    def delay_part(request):
        if "partNumber" in request.query:
            time.sleep(1)
            request.body = b""

    server.hook = delay_part
    cluster.run("volume", "resize", "vm", "--size", "16G")
    with start_command(cluster, "volume", "export", "vm", "s3://backups/image") as export:
        wait_until(lambda: any(list(server.uploads.values())), "a part is uploaded")
        check_exit_after_signal(export)
    assert not server.uploads and not server.list_keys()


def test_export_to_a_full_pipe_ends_after_a_signal(cluster):
    with start_command(cluster, "volume", "export", "vm", "-", stdout=subprocess.PIPE) as export:
        assert export.stdout.read(BLOCK_SIZE)
        time.sleep(1)
        check_exit_after_signal(export)
    assert [snapshot["name"] for snapshot in cluster.run_json("snapshot", "list")] == ["first"]


def test_import_from_a_silent_pipe_ends_after_a_signal(cluster):
    with start_command(cluster, "volume", "import", "-", "copy", "--size", len(DATA),
                       stdin=subprocess.PIPE) as process:
        wait_until(lambda: len(cluster.run_json("volume", "list")) == 2, "the volume exists")
        time.sleep(3)
        check_exit_after_signal(process)
    assert len(cluster.run_json("volume", "list")) == 1


@pytest.mark.parametrize("is_export", [True, False], ids=["export", "import"])
def test_transfer_waits_for_a_non_blocking_pipe(cluster, is_export):
    read_end, write_end = os.pipe()
    child_end, own_end = (write_end, read_end) if is_export else (read_end, write_end)
    os.set_blocking(child_end, False)
    arguments = ["export", "vm", "-"] if is_export else ["import", "-", "copy", "--size", len(DATA)]
    with start_command(cluster, "volume", *arguments,
                       **{"stdout" if is_export else "stdin": child_end}) as process:
        os.close(child_end)
        time.sleep(3)
        with (contextlib.suppress(BrokenPipeError),
              open(own_end, "rb" if is_export else "wb") as pipe):
            pipe.read() if is_export else pipe.write(DATA)
        message = process.communicate(timeout=TIMEOUT_SECONDS)[1].decode()
        assert process.returncode == 0, message


@pytest.mark.parametrize("arguments", [
    ["volume", "import", "-", "copy", "--size", str(BLOCK_SIZE)],
    ["backup", "restore", "-", "copy"],
    ["volume", "export", "vm", "-"],
    ["backup", "create", "vm@first", "-"]], ids=lambda arguments: arguments[1])
def test_timeout_ends_the_wait_for_a_pipe(cluster, arguments):
    def has_timed_out():
        command = [BINARY, "--config", cluster.directory / "client.toml", "--timeout", "3"]
        with subprocess.Popen([*command, *arguments], stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            try:
                assert process.wait(TIMEOUT_SECONDS) == 1
            finally:
                process.kill()
            return b"has transferred nothing" in process.stderr.read()

    # On a busy machine, a request to the cluster can exceed the timeout first.
    wait_until(has_timed_out, "the error names the pipe")
