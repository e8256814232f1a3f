"""Copies the disks of nodes, and later rolls them back to those copies."""

import subprocess

from harness.cluster import Cluster


def copy_disks(cluster: Cluster, names: list[str]) -> None:
    cluster.pause_nodes(*names)
    for name in names:
        path = cluster.directory / name / "disk"
        subprocess.run(["cp", "--sparse=always", path, path.with_suffix(".old")], check=True)
    cluster.resume_nodes(*names)


def restore_disks(cluster: Cluster, names: list[str]) -> None:
    for name in names:
        path = cluster.directory / name / "disk"
        path.with_suffix(".old").rename(path)
