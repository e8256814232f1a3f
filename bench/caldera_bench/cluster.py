"""A local Caldera cluster that exists for the duration of a benchmark."""

import argparse
import contextlib
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]

# Options of `caldera dev up`. None leaves its default.
CLUSTER_OPTIONS = {
    "storage-nodes": "12",
    "racks": None,
    "disk-size": "2G",
    "gateways": "1",
    "write-buffer": "960M",
    "gateway-threads": None,
    "metadata-nodes": None,
    "shards": None,
    "workers": None,
}


def install_packages(*names: str) -> None:
    """Installs the Debian packages among `names` that are missing."""
    subprocess.run(["bash", "-c", 'source scripts/common.sh && install_packages "$@" >&2', "bash",
                    *names], cwd=REPOSITORY_DIRECTORY, check=True)


@dataclass
class Cluster:
    binary: Path
    directory: Path

    def run(self, *arguments: str) -> str:
        command = [str(self.binary), "--config", str(self.directory / "client.toml"), *arguments]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def run_dev(self, *arguments: str) -> str:
        command = [str(self.binary), "dev", *arguments, "--dir", str(self.directory)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def get_nodes(self) -> list[dict[str, Any]]:
        nodes: list[dict[str, Any]] = json.loads(self.run_dev("status", "--json"))["nodes"]
        return nodes

    def kill_nodes(self, *names: str) -> None:
        """Sends SIGKILL, and returns when the processes have exited."""
        while pids := [node["pid"] for node in self.get_nodes()
                       if node["name"] in names and node["pid"]]:
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)

    def restart_nodes(self, *names: str) -> None:
        self.kill_nodes(*names)
        self.run_dev("up")

    def find_leader(self) -> str:
        """Returns the metadata node that sends the most in one second."""
        def read_sent_bytes() -> dict[str, int]:
            nodes = json.loads(self.run_dev("counters", "--json"))["nodes"]
            return {node["name"]: node["counters"]["network_bytes_sent"]
                    for node in nodes if node["role"] == "metadata"}

        start = read_sent_bytes()
        time.sleep(1)
        end = read_sent_bytes()
        return max(end, key=lambda name: end[name] - start[name])

    def create_volumes(self, count: int, size: str) -> list[str]:
        """Creates and attaches `count` volumes, and returns their URIs."""
        names = [f"volume{index}" for index in range(count)]
        self.run("volume", "create", *names, "--size", size)
        return self.run("volume", "attach", *names).split()

    def start_relays(self, uris: list[str]) -> list[str]:
        """Returns the URIs of the sockets of new relays for `uris`."""
        settings = subprocess.run(
            [str(self.binary), "relay", "add", "--format=qemu"], input="\n".join(uris), check=True,
            stdout=subprocess.PIPE, text=True).stdout
        return [f"nbd+unix:///{export}?socket={path}"
                for path, export in re.findall(r"server\.path=([^,]+),export=([^,]+)", settings)]


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    """The defaults are those of the main job: the gateway's caches hold 10% of its 10 GiB."""
    parser.add_argument("--binary", type=Path,
                        default=REPOSITORY_DIRECTORY / "build/release/caldera")
    parser.add_argument("--directory", type=Path, default=REPOSITORY_DIRECTORY / "build",
                        help="where the cluster's disks are created; not a tmpfs")
    for name, default in CLUSTER_OPTIONS.items():
        parser.add_argument(f"--{name}", default=default)


@contextlib.contextmanager
def start_cluster(arguments: argparse.Namespace) -> Iterator[Cluster]:
    """Runs a cluster in a temporary directory, with the options of add_cluster_arguments()."""
    values = {name: getattr(arguments, name.replace("-", "_")) for name in CLUSTER_OPTIONS}
    options = [f"--{name}={value}" for name, value in values.items() if value is not None]
    with tempfile.TemporaryDirectory(prefix="cluster-", dir=arguments.directory) as directory:
        cluster = Cluster(arguments.binary, Path(directory))
        try:
            cluster.run_dev("up", *options)
            yield cluster
        finally:
            cluster.run_dev("down")
