"""CLI commands that are repeated until they have taken effect, because a fault may fail them."""

import re
from collections.abc import Callable

from harness.cluster import Cluster
from harness.waiting import wait_until

COMMAND_TIMEOUT_SECONDS = 20
RECOVERY_COMMAND_PATTERN = re.compile(r"'caldera (metadata declare-lost [^']*)'")


def run_until_success(cluster: Cluster, *arguments: object,
                      is_done: Callable[[], bool] = lambda: False) -> str:
    """Returns stdout. `is_done` tells whether a command that failed has taken effect."""
    command_line = " ".join(map(str, ["caldera", *arguments]))

    def run_command() -> list[str]:
        result = cluster.run(*arguments, "--timeout", COMMAND_TIMEOUT_SECONDS, expected_status=None)
        if result.returncode != 0:
            print(f"{command_line}: {result.stderr.strip()}", flush=True)
        assert result.returncode in (0, 1), f"{command_line} exited with {result.returncode}"
        return [result.stdout.strip()] if result.returncode == 0 or is_done() else []

    return wait_until(run_command, f"{command_line} succeeds")[0]


def run_recovery_commands(cluster: Cluster) -> None:
    """Runs what `status` prints for erased metadata disks. All faults must have ended."""
    def is_available() -> bool:
        status = cluster.get_status()
        for command in RECOVERY_COMMAND_PATTERN.findall(" ".join(status["problems"])):
            print(f"running caldera {command}", flush=True)
            cluster.run(*command.split(), expected_status=None)
        return bool(status["health"] != "unavailable")

    wait_until(is_available, "the cluster is available")


def list_volume_names(cluster: Cluster) -> list[str]:
    return [volume["name"] for volume in cluster.run_json("volume", "list")]


def delete_volume(cluster: Cluster, name: str) -> None:
    run_until_success(cluster, "volume", "detach", name, "--force")
    run_until_success(cluster, "volume", "delete", name, "--yes",
                      is_done=lambda: name not in list_volume_names(cluster))


def has_snapshot(cluster: Cluster, name: str) -> bool:
    snapshots = cluster.run_json("snapshot", "list", name.partition("@")[0])
    return any(f"{snapshot['volume']}@{snapshot['name']}" == name for snapshot in snapshots)


def create_snapshot(cluster: Cluster, name: str) -> None:
    run_until_success(cluster, "snapshot", "create", name,
                      is_done=lambda: has_snapshot(cluster, name))


def delete_snapshot(cluster: Cluster, name: str) -> None:
    run_until_success(cluster, "snapshot", "delete", name, "--yes",
                      is_done=lambda: not has_snapshot(cluster, name))
