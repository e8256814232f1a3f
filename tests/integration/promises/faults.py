"""Faults of a local cluster. Each lasts for a `with` block, and ends with all nodes running."""

import contextlib
import os
import random
import re
import shutil
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager
from pathlib import Path

from harness.cluster import Cluster
from harness.firewall import CAN_PARTITION, drop_packets

Fault = Callable[[Cluster, Sequence[str]], AbstractContextManager[None]]

PAGE_SIZE = 4096
CORRUPT_PAGE_PROBABILITY = 0.02
BACKUP_AGE_SECONDS = 3
LEADER_PATTERN = re.compile(r"raft_leadership_changed: group=(\d+) term=(\d+) is_leader=true")


def get_data_directories(cluster: Cluster, names: Sequence[str]) -> list[Path]:
    nodes = cluster.get_nodes()
    return [Path(nodes[name]["data_dir"]) for name in names]


def get_other_names(cluster: Cluster, names: Sequence[str]) -> list[str]:
    return [name for name in cluster.get_node_names() if name not in names]


def get_leader_names(cluster: Cluster) -> list[str]:
    """Returns the metadata nodes that have logged the highest term of some Raft group."""
    elections = sorted((int(term), group, name) for name, log in cluster.read_logs().items()
                       for group, term in LEADER_PATTERN.findall(log))
    assert elections, f"no log matches {LEADER_PATTERN.pattern}"
    return sorted(set({group: name for _, group, name in elections}.values()))


@contextlib.contextmanager
def kill_nodes(cluster: Cluster, names: Sequence[str]) -> Iterator[None]:
    cluster.kill_nodes(*names)
    yield
    cluster.start_nodes(*names)


@contextlib.contextmanager
def terminate_nodes(cluster: Cluster, names: Sequence[str]) -> Iterator[None]:
    cluster.kill_nodes(*names, signal_number=signal.SIGTERM)
    yield
    cluster.start_nodes(*names)


@contextlib.contextmanager
def pause_nodes(cluster: Cluster, names: Sequence[str]) -> Iterator[None]:
    cluster.pause_nodes(*names)
    yield
    cluster.resume_nodes(*names)


def drop_sent_packets(cluster: Cluster, names: Sequence[str]) -> AbstractContextManager[None]:
    return drop_packets(cluster, names, get_other_names(cluster, names))


def drop_received_packets(cluster: Cluster, names: Sequence[str]) -> AbstractContextManager[None]:
    return drop_packets(cluster, get_other_names(cluster, names), names)


@contextlib.contextmanager
def partition_nodes(cluster: Cluster, names: Sequence[str]) -> Iterator[None]:
    with drop_sent_packets(cluster, names), drop_received_packets(cluster, names):
        yield


def refuse_data_loss(cluster: Cluster, names: Sequence[str]) -> None:
    """The nodes next start with the default `accept_data_loss`, not with that of `dev up`."""
    for name in set(names) & set(cluster.get_node_names("storage")):
        cluster.set_config_value(name, "accept_data_loss", "no")


@contextlib.contextmanager
def erase_disks(cluster: Cluster, names: Sequence[str]) -> Iterator[None]:
    with kill_nodes(cluster, names):
        refuse_data_loss(cluster, names)
        for directory in get_data_directories(cluster, names):
            shutil.rmtree(directory, ignore_errors=True)
        yield


def back_up_disks(cluster: Cluster, names: Sequence[str]) -> list[Path]:
    """Copies each returned directory to DIRECTORY.backup, and lets the nodes acknowledge more."""
    directories = [path for path in get_data_directories(cluster, names) if path.exists()]
    with pause_nodes(cluster, names):
        for directory in directories:
            shutil.copytree(directory, directory.with_suffix(".backup"))
    time.sleep(BACKUP_AGE_SECONDS)
    return directories


@contextlib.contextmanager
def roll_back_disks(cluster: Cluster, names: Sequence[str]) -> Iterator[None]:
    directories = back_up_disks(cluster, names)
    with erase_disks(cluster, names):
        for directory in directories:
            directory.with_suffix(".backup").rename(directory)
        yield


def list_nonzero_pages(path: Path) -> list[int]:
    """Returns their offsets, in ascending order."""
    with path.open("rb") as disk:
        return [offset for offset in range(0, path.stat().st_size, PAGE_SIZE)
                if disk.read(PAGE_SIZE) != bytes(PAGE_SIZE)]


def flip_bit(path: Path, page_offset: int) -> None:
    offset = page_offset + random.randrange(PAGE_SIZE)
    with path.open("r+b") as disk:
        [value] = os.pread(disk.fileno(), 1, offset)
        os.pwrite(disk.fileno(), bytes([value ^ 1 << random.randrange(8)]), offset)


def flip_bits(cluster: Cluster, names: Sequence[str]) -> None:
    """Flips one bit in a random sample of the nonzero pages of each disk."""
    for directory in get_data_directories(cluster, names):
        for path in directory.glob("disk"):
            for offset in list_nonzero_pages(path):
                if random.random() < CORRUPT_PAGE_PROBABILITY:
                    flip_bit(path, offset)


@contextlib.contextmanager
def corrupt_running_disks(cluster: Cluster, names: Sequence[str]) -> Iterator[None]:
    flip_bits(cluster, names)
    yield


@contextlib.contextmanager
def corrupt_stopped_disks(cluster: Cluster, names: Sequence[str]) -> Iterator[None]:
    with kill_nodes(cluster, names):
        flip_bits(cluster, names)
        yield


PROCESS_FAULTS: list[Fault] = [kill_nodes, terminate_nodes, pause_nodes]
NETWORK_FAULTS: list[Fault] = [partition_nodes, drop_sent_packets, drop_received_packets]
DISK_FAULTS: list[Fault] = [erase_disks, roll_back_disks, corrupt_stopped_disks]
AVAILABLE_TRANSIENT_FAULTS = PROCESS_FAULTS + (NETWORK_FAULTS if CAN_PARTITION else [])
