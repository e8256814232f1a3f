"""A cluster from `caldera cluster init`, whose processes the test runs as systemd would."""

import contextlib
import json
import random
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from harness.cluster import BINARY, Cluster, run_caldera
from harness.waiting import TIMEOUT_SECONDS

ROLE_SETTINGS = {"metadata": "data_dir=data shard_count=2",
                 "storage": "data_dir=data disk_size=96M",
                 "gateway": "nbd_address={host}:10810 thread_count=1 write_buffer_size=8M",
                 "worker": ""}


@dataclass
class Deployment(Cluster):
    """Only the client commands of Cluster apply. Each node has its own loopback address."""

    network: str = field(
        default_factory=lambda: f"127.{random.randrange(1, 255)}.{random.randrange(256)}")
    roles: dict[str, str] = field(default_factory=dict)
    config_paths: dict[str, str] = field(default_factory=dict)
    processes: dict[str, subprocess.Popen[bytes]] = field(default_factory=dict)

    @property
    def inventory_path(self) -> Path:
        return self.directory / "inventory"

    def append_nodes(self, role: str, count: int, rack_count: int = 0) -> None:
        """Appends to the inventory. Node ROLE-I is in rack I mod `rack_count`, or in its own."""
        first_index = list(self.roles.values()).count(role)
        for index in range(first_index, first_index + count):
            self.roles[f"{role}-{index}"] = role
            host = f"{self.network}.{len(self.roles)}"
            rack = f"rack=rack-{index % rack_count}" if rack_count else ""
            with self.inventory_path.open("a") as inventory:
                print(f"{role}-{index} {role} {host}:7500", ROLE_SETTINGS[role].format(host=host),
                      rack, file=inventory)

    def deploy_inventory(self, command: str) -> None:
        """Runs `cluster init` or `cluster join`, and starts the new nodes."""
        result = run_caldera("cluster", command, self.inventory_path, "--dir", self.directory,
                             "--json")
        for node in json.loads(result.stdout):
            self.config_paths[node["name"]] = node["config"]
            if node["new"]:
                self.start_nodes(node["name"])
        self.run("cluster", "wait", self.inventory_path)

    def start_nodes(self, *names: str) -> None:
        (self.directory / "logs").mkdir(exist_ok=True)
        for name in names:
            assert name not in self.processes, f"{name} is running"
            with (self.directory / f"logs/{name}.log").open("a") as log:
                self.processes[name] = subprocess.Popen(
                    [BINARY, "run", self.roles[name], "--config", self.config_paths[name]],
                    stdout=log, stderr=log)

    def stop_nodes(self, *names: str) -> None:
        for name in names:
            self.processes[name].terminate()
            assert self.processes[name].wait(TIMEOUT_SECONDS) == 0, self.read_logs()[name]
            del self.processes[name]

    def restart_gateways(self) -> None:
        names = [name for name, role in self.roles.items() if role == "gateway"]
        self.stop_nodes(*names)
        self.start_nodes(*names)
        self.run("node", "wait", *names)


@contextlib.contextmanager
def run_deployment(directory: Path) -> Iterator[Deployment]:
    deployment = Deployment(directory)
    try:
        yield deployment
    finally:
        for process in deployment.processes.values():
            process.kill()
            process.wait()
    reports = deployment.get_crash_reports()
    assert not reports, "\n".join(reports)
