"""The systems that bench/compare runs the same fio jobs on."""

import argparse
import contextlib
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from .cluster import REPOSITORY_DIRECTORY, start_cluster
from .fio import get_nbd_options

VOLUME_COUNT = 8


@dataclass
class System:
    volume_options: list[list[str]]  # The fio options that select each volume.
    server_pids: list[int] = field(default_factory=list)
    storage_pid: int | None = None  # The storage server that a job's fault targets.
    environment: dict[str, str] = field(default_factory=dict)


@contextlib.contextmanager
def start_caldera(arguments: argparse.Namespace) -> Iterator[System]:
    with start_cluster(arguments) as cluster:
        uris = cluster.create_volumes(VOLUME_COUNT, arguments.volume_size)
        pids = {node["name"]: node["pid"] for node in cluster.get_nodes()}
        yield System(get_nbd_options(uris), list(pids.values()), pids["storage-0"])


@contextlib.contextmanager
def start_ceph(arguments: argparse.Namespace, pool_type: str) -> Iterator[System]:
    script = REPOSITORY_DIRECTORY / "bench/ceph-cluster"
    with tempfile.TemporaryDirectory(prefix="ceph-", dir=arguments.directory) as directory:
        try:
            subprocess.run([script, "up", directory, "--pool", pool_type, "--volumes",
                            str(VOLUME_COUNT), "--size", arguments.volume_size], check=True)
            pids = subprocess.check_output([script, "pids", directory], text=True).split()
            yield System(
                [["--ioengine=rbd", "--pool=rbd", f"--rbdname=volume{index}"]
                 for index in range(VOLUME_COUNT)],
                [int(pid) for pid in pids],
                int(Path(directory, "run/osd.0.pid").read_text()),
                {"CEPH_CONF": f"{directory}/ceph.conf"},
            )
        finally:
            subprocess.run([script, "down", directory], check=False)


@contextlib.contextmanager
def start_raw_disk(arguments: argparse.Namespace) -> Iterator[System]:
    with tempfile.TemporaryDirectory(prefix="raw-", dir=arguments.directory) as directory:
        yield System([["--ioengine=io_uring", "--direct=1", "--sync=dsync",
                       f"--size={arguments.volume_size}", f"--filename={directory}/{index}"]
                      for index in range(VOLUME_COUNT)])


SYSTEMS = {
    "caldera": start_caldera,
    "ceph-ec": lambda arguments: start_ceph(arguments, "ec"),
    "ceph-replicated": lambda arguments: start_ceph(arguments, "replicated"),
    "raw-disk": start_raw_disk,
}
