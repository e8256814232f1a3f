"""Inflicts the failures that `status` claims to tolerate, and requires that all data reads."""

import contextlib
import random
import time

from harness.firewall import CAN_PARTITION, drop_packets
from promises import faults
from promises.request_mix import read_all_blocks
from promises.workload import Workload

# Twice the node timeout. Every fault of an audit is older than this, so none reduces the claim.
DETECTION_SECONDS = 6
MAX_DAMAGED_NODE_COUNT = 2


def read_without_nodes(workload: Workload, names: list[str]) -> None:
    """The gateways restart, so that no cache answers. The history records the replies."""
    cluster = workload.cluster
    print(f"{time.strftime('%T')} reading without {' '.join(names)}", flush=True)
    with faults.kill_nodes(cluster, cluster.get_node_names("gateway")):
        pass
    for volume in workload.volumes:
        workload.wait_until(lambda: read_all_blocks(volume.connect()), f"{volume.name} is read")


def audit_host_tolerance(workload: Workload, generator: random.Random) -> None:
    """Nodes have lost data, which no worker repairs and which they cannot report to one leader."""
    cluster = workload.cluster
    names = cluster.get_node_names("storage")
    generator.shuffle(names)
    damaged_names = [names.pop() for _ in range(generator.randint(1, MAX_DAMAGED_NODE_COUNT))]
    damage_disks = generator.choice([faults.erase_disks, faults.roll_back_disks])
    with (faults.pause_nodes(cluster, cluster.get_node_names("worker")),
          contextlib.ExitStack() as partition):
        with damage_disks(cluster, damaged_names):
            if CAN_PARTITION:
                partition.enter_context(drop_packets(
                    cluster, damaged_names, [generator.choice(faults.get_leader_names(cluster))]))
        time.sleep(DETECTION_SECONDS)
        victims = names[:cluster.get_status()["tolerated_data_failure_count"]]
        with faults.kill_nodes(cluster, victims):
            partition.close()
            read_without_nodes(workload, victims)


def audit_rack_tolerance(workload: Workload, generator: random.Random) -> None:
    """Writes during the outage of one rack crowd the others. Health `ok` must mean that is over."""
    cluster = workload.cluster
    racks: dict[str, list[str]] = {}
    for name, node in cluster.get_nodes().items():
        if node["role"] == "storage":
            racks.setdefault(node["rack"], []).append(name)
    smallest_rack, *_, largest_rack = sorted(generator.sample(list(racks.values()), len(racks)),
                                             key=len)
    with faults.kill_nodes(cluster, smallest_rack):
        time.sleep(DETECTION_SECONDS)
        workload.wait_for_progress()
    cluster.wait_until_healthy()
    with faults.kill_nodes(cluster, largest_rack):
        read_without_nodes(workload, largest_rack)


AUDITS = [audit_host_tolerance, audit_rack_tolerance]
