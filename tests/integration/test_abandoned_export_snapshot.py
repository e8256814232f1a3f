"""An export of a volume that times out during an outage."""

import concurrent.futures

from harness.client import Client, generate_data
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until


def list_snapshot_names(cluster):
    return [snapshot["name"] for snapshot in cluster.run_json("snapshot", "list", "vm")]


def test_failed_export_names_its_snapshot(start_cluster, scratch_directory):
    cluster = start_cluster(**SMALL_CLUSTER)
    Client(cluster.create_attached_volume("vm", MIB)).write(0, generate_data(MIB, "data"))
    cluster.kill_nodes(*cluster.get_node_names("storage")[:4])
    with concurrent.futures.ThreadPoolExecutor() as executor:
        export = executor.submit(cluster.run, "volume", "export", "vm", scratch_directory / "raw",
                                 "--timeout", 10, expected_status=1)
        name = wait_until(lambda: list_snapshot_names(cluster), "the export has its snapshot")[0]
        cluster.kill_nodes(*cluster.get_node_names("metadata"))
        stderr = export.result().stderr
    cluster.start_all()

    assert list_snapshot_names(cluster) == [name]
    assert name in stderr
