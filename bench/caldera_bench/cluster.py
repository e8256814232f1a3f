"""A local Caldera cluster that exists for the duration of a benchmark."""

import argparse
import contextlib
import json
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]

# Options of `caldera dev up`. None leaves its default.
CLUSTER_OPTIONS = {
    "storage-nodes": "12",
    "disk-size": "2G",
    "gateways": "1",
    "write-buffer": "960M",
    "gateway-threads": None,
    "metadata-nodes": None,
    "shards": None,
    "workers": None,
}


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

    def create_volumes(self, count: int, size: str) -> list[str]:
        """Creates and attaches `count` volumes, and returns their URIs."""
        names = [f"volume{index}" for index in range(count)]
        self.run("volume", "create", *names, "--size", size)
        return self.run("volume", "attach", *names).split()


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
