"""Steps that the reproductions of several bugs share."""

import subprocess

import nbd

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB, Cluster

SMALL_CLUSTER = {"storage_nodes": 11, "metadata_nodes": 3, "shards": 1, "gateways": 1,
                 "gateway_threads": 1, "workers": 1, "disk_size": "32M"}


def get_outcome(client: Client, cookie: int, timeout_seconds: float) -> str:
    """Returns "ok", "timeout" or the name of the request's errno."""
    try:
        return "ok" if client.poll_reply(cookie, timeout_seconds) else "timeout"
    except nbd.Error as error:
        return error.errno or "disconnected"


def try_write(client: Client, timeout_seconds: float, offset: int = 0,
              length: int = BLOCK_SIZE) -> str:
    """Returns the result of get_outcome()."""
    try:
        return get_outcome(client, client.begin_write(offset, b"w" * length), timeout_seconds)
    except nbd.Error:
        return "disconnected"


def can_read(uri: str, timeout_seconds: float, length: int = BLOCK_SIZE) -> bool:
    """The timeout includes the handshake."""
    return subprocess.run(["timeout", "--signal=KILL", str(timeout_seconds), "qemu-io", "-r", "-f",
                           "raw", "-c", f"read 0 {length}", uri],
                          capture_output=True).returncode == 0


def write_until_full(client: Client, timeout_seconds: float, start_offset: int = 0) -> int:
    """Returns the offset of the first MiB that failed or timed out."""
    return next(offset for offset in range(start_offset, client.size, MIB)
                if try_write(client, timeout_seconds, offset, MIB) != "ok")


def reconfigure_nodes(cluster: Cluster, *names: str, **settings: str | int) -> None:
    for name in names:
        for key, value in settings.items():
            cluster.set_config_value(name, key, value)
    cluster.kill_nodes(*names)
    cluster.start_nodes(*names)
    cluster.run("node", "wait", *names)


def restart_on_blank_disks(cluster: Cluster, *names: str) -> None:
    cluster.kill_nodes(*names)
    for name in names:
        (cluster.directory / name / "disk").unlink()
    cluster.start_nodes(*names)
