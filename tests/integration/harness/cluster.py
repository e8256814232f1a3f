"""A cluster of real processes, controlled through `caldera dev` and signals."""

import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import tomllib
import weakref
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.waiting import TIMEOUT_SECONDS, wait_until

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ.get("CALDERA_BINARY", REPOSITORY_DIRECTORY / "build/release/caldera"))

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30
TIB = 1 << 40

# Options of `caldera dev up`. The small buffer makes destaging and compaction run in every test.
DEFAULT_OPTIONS = {"disk_size": "96M", "write_buffer": "16M", "gateway_threads": 2}

RESERVATION_PORT = 7399  # See src/cli/dev/loopback.cc.


def reserve_subnet(storage_config: str) -> socket.socket:
    """Keeps `dev up` from selecting a cluster's subnet until the returned socket is closed.

    `storage_config` is the configuration of its node storage-0.
    """
    reservation = socket.socket()
    with contextlib.suppress(OSError):  # Another socket holds the reservation.
        reservation.bind((tomllib.loads(storage_config)["source_host"], RESERVATION_PORT))
    return reservation


def is_stopped(pid: int) -> bool:
    try:
        return all("State:\tT" in path.read_text()
                   for path in Path(f"/proc/{pid}/task").glob("*/status"))
    except (FileNotFoundError, ProcessLookupError):  # A thread has exited during the scan.
        return False


CRASH_PATTERN = re.compile(r"Sanitizer|runtime error:|[Aa]ssertion .*failed")


def run_caldera(*arguments: object, expected_status: int | None = 0, binary: Path = BINARY,
                **options: Any) -> subprocess.CompletedProcess[str]:
    """Runs the CLI without a terminal. An `expected_status` of None accepts any exit status."""
    result = subprocess.run([binary, *map(str, arguments)], stdin=subprocess.DEVNULL, text=True,
                            capture_output=True, timeout=3 * TIMEOUT_SECONDS, **options)
    assert expected_status in (None, result.returncode), (
        f"caldera {' '.join(map(str, arguments))} exited with {result.returncode}, "
        f"expected {expected_status}:\n{result.stdout}{result.stderr}")
    return result


@dataclass
class Cluster:
    """Nodes are identified by their names, such as storage-0."""

    directory: Path
    binary: Path = BINARY

    def run(self, *arguments: object,
            expected_status: int | None = 0) -> subprocess.CompletedProcess[str]:
        """Runs a client command."""
        timeout = [] if "--timeout" in arguments else ["--timeout", TIMEOUT_SECONDS]
        return run_caldera("--config", self.directory / "client.toml", *timeout, *arguments,
                           expected_status=expected_status, binary=self.binary)

    def run_json(self, *arguments: object, expected_status: int | None = 0) -> Any:
        return json.loads(self.run(*arguments, "--json", expected_status=expected_status).stdout)

    def run_dev(self, *arguments: object) -> str:
        return run_caldera("dev", *arguments, "--dir", self.directory, binary=self.binary).stdout

    def start_all(self, **options: object) -> None:
        """Runs `dev up`. storage_nodes=10 stands for --storage-nodes=10.

        The subnet stays reserved while this object exists, because `dev up` in another test would
        consider it free whenever all nodes are stopped.
        """
        self.run_dev("up", *(f"--{key.replace('_', '-')}={options[key]}" for key in options))
        reservation = reserve_subnet((self.directory / "config/storage-0.toml").read_text())
        weakref.finalize(self, reservation.close)

    def stop_all(self) -> None:
        self.run_dev("down")

    def get_nodes(self) -> dict[str, dict[str, Any]]:
        """Returns the nodes of `dev status`, by name."""
        nodes = json.loads(self.run_dev("status", "--json"))["nodes"]
        return {node["name"]: node for node in nodes}

    def get_node_names(self, role: str | None = None) -> list[str]:
        return [name for name, node in self.get_nodes().items() if role in (None, node["role"])]

    def get_counter(self, counter: str, role: str | None = None) -> int:
        """Returns the sum of `counter` over the nodes that answer, since their last start."""
        nodes = json.loads(self.run_dev("counters", "--json"))["nodes"]
        return sum((node["counters"] or {}).get(counter, 0)
                   for node in nodes if role in (None, node["role"]))

    def set_config_value(self, name: str, key: str, value: str | int) -> None:
        """Edits a node's configuration file, which it reads at its next start."""
        path = self.directory / f"config/{name}.toml"
        config = tomllib.loads(path.read_text()) | {key: value}
        path.write_text("".join(f"{entry} = {json.dumps(config[entry])}\n" for entry in config))

    def send_signal(self, names: Iterable[str], signal_number: int) -> None:
        nodes = self.get_nodes()
        for name in names:
            assert nodes[name]["pid"], f"{name} is not running"
            os.kill(nodes[name]["pid"], signal_number)

    def kill_nodes(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        """Sends the signal, and returns when the processes have exited."""
        self.send_signal(names, signal_number)
        wait_until(lambda: set(names) <= set(self.get_stopped_node_names()), f"{names} exit")

    def pause_nodes(self, *names: str) -> None:
        """Sends SIGSTOP, and returns when every thread has stopped, which is later than kill()."""
        self.send_signal(names, signal.SIGSTOP)
        nodes = self.get_nodes()
        wait_until(lambda: all(is_stopped(nodes[name]["pid"]) for name in names), f"{names} pause")

    def resume_nodes(self, *names: str) -> None:
        self.send_signal(names, signal.SIGCONT)

    def start_nodes(self, *names: str) -> None:
        for name in names:
            self.run_dev("start", name)

    def restart_gateways(self) -> None:
        """Drops their buffers and caches, so that the next reads go to the storage nodes."""
        names = self.get_node_names("gateway")
        self.kill_nodes(*names)
        self.start_nodes(*names)

    def get_stopped_node_names(self) -> list[str]:
        return [name for name, node in self.get_nodes().items() if node["pid"] is None]

    def attach(self, name: str, *options: str) -> str:
        """Attaches a volume or a VOLUME@SNAPSHOT, and returns its URI."""
        noun = "snapshot" if "@" in name else "volume"
        return self.run(noun, "attach", name, *options).stdout.strip()

    def get_clients(self, name: str) -> dict[int, dict[str, Any]]:
        """Returns the clients of a volume, by number."""
        return {info["client"]: info for info in self.run_json("volume", "info", name)["clients"]}

    def create_attached_volume(self, name: str, size: int | str, *attach_options: str) -> str:
        self.run("volume", "create", name, "--size", size)
        return self.attach(name, *attach_options)

    def delete_all_volumes(self) -> None:
        names = [volume["name"] for volume in self.run_json("volume", "list")]
        self.run("volume", "detach", *names, "--force")
        self.run("volume", "delete", *names, "--yes")

    def get_status(self) -> dict[str, Any]:
        """Uses the default timeout, which bounds the wait for a group without a leader."""
        return json.loads(run_caldera("--config", self.directory / "client.toml", "status",
                                      "--json", binary=self.binary).stdout)

    def wait_until_healthy(self) -> None:
        wait_until(lambda: self.get_status()["health"] == "ok", "health is ok")

    def wait_until_consistent(self) -> None:
        """Waits until a deep check finds no missing, corrupt or orphan fragment."""
        def is_consistent() -> bool:
            report = self.run_json("check", "--deep", expected_status=None)
            return not any(report[f"{kind}_fragment_count"]
                           for kind in ("missing", "corrupt", "orphan"))

        wait_until(is_consistent, "check --deep finds nothing")

    def read_logs(self) -> dict[str, str]:
        return {path.stem: path.read_text(errors="replace")
                for path in sorted(self.directory.glob("logs/*.log"))}

    def get_crash_reports(self) -> list[str]:
        """Returns the failed assertions and the sanitizer reports in the nodes' logs."""
        return [f"{name}: {log[max(0, match.start() - 200):][:8000]}"
                for name, log in self.read_logs().items() if (match := CRASH_PATTERN.search(log))]
