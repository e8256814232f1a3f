"""Adds TLS, shared attachments, image files and a storage drain to the management operations."""

import contextlib
import dataclasses
import random
import threading
from collections.abc import Iterator

from harness.cluster import Cluster
from harness.gateway_group import run_gateway_group
from promises import faults, operations
from promises.commands import delete_volume, list_volume_names, run_until_success
from promises.workload import Workload, run_workload

MAX_DRAIN_DELAY_SECONDS = 20

# One storage node is spare.
CLUSTER_OPTIONS = operations.CLUSTER_OPTIONS | {"storage_nodes": 15}
LOAD_OPTIONS = dataclasses.replace(operations.LOAD_OPTIONS, shared_volume_count=1,
                                   import_probability=0.25)


def run_tls_gateway_group(cluster: Cluster) -> contextlib.AbstractContextManager[None]:
    for name in cluster.get_node_names("gateway"):
        cluster.set_config_value(name, "nbd_tls", "required")
    return run_gateway_group(cluster)


@contextlib.contextmanager
def run_drain(workload: Workload, generator: random.Random) -> Iterator[None]:
    """Drains a storage node during the block. Afterwards it is removed, and joins as a new one."""
    cluster = workload.cluster
    name = generator.choice(cluster.get_node_names("storage"))
    delay_seconds = generator.uniform(0, MAX_DRAIN_DELAY_SECONDS)
    end_event, drained_event = threading.Event(), threading.Event()

    def drain_node() -> None:
        end_event.wait(delay_seconds)
        run_until_success(cluster, "node", "drain", name)
        cluster.run("node", "cancel-drain", name, expected_status=None)  # It may have finished.
        run_until_success(cluster, "node", "drain", name, "--wait")
        drained_event.set()

    workload.start_thread(drain_node)
    yield
    end_event.set()
    workload.wait_until(drained_event.is_set, f"{name} is drained")
    # If a fault has erased its disk since, the node is active again.
    cluster.run("node", "wait", name)
    run_until_success(cluster, "node", "drain", name, "--wait")
    drains = cluster.run_json("node", "drain-status")
    assert drains == [{"name": name, "state": "retired", "fragment_count": 0}], drains
    with faults.terminate_nodes(cluster, [name]):
        cluster.run("node", "remove", name)
        workload.wait_for_progress()


@contextlib.contextmanager
def run_all_features(cluster: Cluster, generator: random.Random,
                     name_prefix: str = "volume") -> Iterator[Workload]:
    """Like run_workload(). It needs CLUSTER_OPTIONS and run_tls_gateway_group()."""
    with (run_workload(cluster, LOAD_OPTIONS, name_prefix) as workload,
          run_drain(workload, generator), operations.run_operations(workload, generator)):
        yield workload
    # An import that loses the cluster cannot delete its incomplete volume.
    for name in list_volume_names(cluster):
        if name.startswith("import-"):
            delete_volume(cluster, name)
