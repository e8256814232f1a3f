"""Faults beyond the fault model that leave 8 cells of each row, so every request must succeed.

Each chooses its own victims, lasts for a `with` block, and ends with all nodes on their own disks.
It yields the nodes that it controls, which an overlapping fault must leave alone.
"""

import contextlib
import random
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager

from harness.cluster import Cluster
from harness.firewall import CAN_PARTITION
from promises import faults

ExcessFault = Callable[[Cluster, random.Random], AbstractContextManager[list[str]]]

PARITY_COUNT = 3
HEADER_PAGE_COUNT = 2


@contextlib.contextmanager
def mount_substitutes(cluster: Cluster, names: Sequence[str], are_blank: bool) -> Iterator[None]:
    """Runs the nodes on blank or old disks, and then discards those with all that they stored."""
    directories = faults.get_data_directories(cluster, names)
    if not are_blank:
        faults.back_up_disks(cluster, names)
    with faults.kill_nodes(cluster, names):
        faults.refuse_data_loss(cluster, names)
        for directory in directories:
            directory.rename(directory.with_suffix(".current"))
            if not are_blank:
                directory.with_suffix(".backup").rename(directory)
    yield
    with faults.erase_disks(cluster, names):
        for directory in directories:
            directory.with_suffix(".current").rename(directory)


@contextlib.contextmanager
def mount_storage_disks_late(cluster: Cluster, generator: random.Random) -> Iterator[list[str]]:
    """Up to three more nodes are down, so the substitutes cannot be filled by a repair."""
    names = generator.sample(cluster.get_node_names("storage"),
                             PARITY_COUNT + generator.randint(1, PARITY_COUNT))
    with (faults.kill_nodes(cluster, names[PARITY_COUNT:]),
          mount_substitutes(cluster, names[:PARITY_COUNT], are_blank=generator.random() < 0.5)):
        yield names


@contextlib.contextmanager
def mount_metadata_disks_late(cluster: Cluster, generator: random.Random) -> Iterator[list[str]]:
    """The storage nodes restart meanwhile, so they ask the wrong metadata what is garbage."""
    names = cluster.get_node_names("metadata")
    with mount_substitutes(cluster, names, are_blank=generator.random() < 0.5):
        with faults.kill_nodes(cluster, cluster.get_node_names("storage")):
            pass
        yield names


@contextlib.contextmanager
def roll_back_one_of_a_bare_majority(cluster: Cluster,
                                     generator: random.Random) -> Iterator[list[str]]:
    """Only the paused replicas then hold the newest entries, and the others are a majority."""
    names = cluster.get_node_names("metadata")
    generator.shuffle(names)
    isolate_nodes = faults.partition_nodes if CAN_PARTITION else faults.kill_nodes
    with contextlib.ExitStack() as stack:
        with (isolate_nodes(cluster, names[:PARITY_COUNT]),
              faults.roll_back_disks(cluster, [names[PARITY_COUNT]])):
            stack.enter_context(faults.pause_nodes(cluster, names[PARITY_COUNT + 1:]))
        yield names


@contextlib.contextmanager
def flip_one_bit_on_every_disk(cluster: Cluster, generator: random.Random) -> Iterator[list[str]]:
    """Among thousands of pages on each disk, four hits in one row are practically impossible."""
    names = cluster.get_node_names("storage")
    page_limit = generator.choice([HEADER_PAGE_COUNT, None, None])
    with faults.kill_nodes(cluster, names):
        for directory in faults.get_data_directories(cluster, names):
            path = directory / "disk"
            faults.flip_bit(path, generator.choice(faults.list_nonzero_pages(path)[:page_limit]))
    yield []


EXCESS_FAULTS: list[ExcessFault] = [mount_storage_disks_late, mount_metadata_disks_late,
                                    roll_back_one_of_a_bare_majority, flip_one_bit_on_every_disk]
