"""QEMU without an operating system. Its monitor sends the requests of a guest's disk."""

import contextlib
import json
import shlex
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TextIO
from urllib.parse import urlsplit

from harness.waiting import TIMEOUT_SECONDS, wait_until


def format_direct_drive(uri: str, suffix: str = "") -> str:
    parts = urlsplit(uri)
    return (f"-drive if=virtio,driver=nbd,server.type=inet,server.host={parts.hostname},"
            f"server.port={parts.port},export={parts.path[1:]}{suffix}")


class QemuProcess:
    def __init__(self, directory: Path, monitor: TextIO, process: subprocess.Popen) -> None:
        self.process = process
        self.qmp_path = directory / "qmp"  # A second monitor, for `caldera guest`.
        self.migration_uri = f"unix:{directory}/migration"
        self.monitor = monitor
        self.run_command("qmp_capabilities")

    def run_command(self, command: str, arguments: dict[str, object] | None = None) -> Any:
        print(json.dumps({"execute": command, "arguments": arguments or {}}), file=self.monitor,
              flush=True)
        while "return" not in (reply := json.loads(self.monitor.readline())):
            assert "error" not in reply, reply
        return reply["return"]

    def run_io(self, command: str, disk_index: int = 0) -> str:
        """Returns what the qemu-io `command` has printed."""
        device = self.run_command("query-block")[disk_index]["qdev"]
        output_path = self.qmp_path.with_name("output")
        offset = output_path.stat().st_size
        reply = self.run_command("human-monitor-command",
                                 {"command-line": f'qemu-io -d {device} "{command}"'})
        return reply + output_path.read_text()[offset:]

    def start_slow_migration(self, destination: "QemuProcess") -> None:
        destination.run_command("migrate-incoming", {"uri": destination.migration_uri})
        self.run_command("migrate-set-parameters", {"max-bandwidth": 1024, "downtime-limit": 1})
        self.run_command("migrate", {"uri": destination.migration_uri})
        self.wait_for_migration("active")

    def finish_migration(self, destination: "QemuProcess") -> None:
        self.run_command("migrate-set-parameters",
                         {"max-bandwidth": 1 << 30, "downtime-limit": 10_000})
        destination.wait_for_migration("completed")

    def wait_for_migration(self, status: str) -> None:
        wait_until(lambda: self.run_command("query-migrate").get("status") == status,
                   f"the migration is {status}")


@contextlib.contextmanager
def run_qemu(arguments: str) -> Iterator[QemuProcess]:
    with (tempfile.TemporaryDirectory() as name, open(Path(name, "output"), "w") as output,
          socket.socket(socket.AF_UNIX) as listener):
        listener.settimeout(TIMEOUT_SECONDS)
        listener.bind(f"{name}/monitor")
        listener.listen()
        command = ["stdbuf", "--output=0", "qemu-system-x86_64", "-nodefaults", "-display", "none",
                   "-m", "256", "-qmp", f"unix:{name}/qmp,server=on,wait=off",
                   "-qmp", f"unix:{name}/monitor", *shlex.split(arguments)]
        with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output) as process:
            try:
                with listener.accept()[0] as connection:
                    connection.settimeout(TIMEOUT_SECONDS)
                    yield QemuProcess(Path(name), connection.makefile("rw"), process)
            finally:
                process.kill()
