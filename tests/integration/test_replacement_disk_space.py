"""The space of recent replacement disks."""

from harness.client import Client
from harness.cluster import GIB
from harness.scenarios import write_until_full
from harness.waiting import TIMEOUT_SECONDS
from test_drain_guards import start_storage_nodes, swap_disks


def test_writable_bytes_fit_after_six_disk_replacements(start_cluster):
    cluster = start_storage_nodes(start_cluster, 14)
    for index in range(6):
        swap_disks(cluster, [f"storage-{13 - index}"])
    cluster.wait_until_healthy()
    client = Client(cluster.create_attached_volume("vm", GIB))
    writable_bytes = cluster.get_status()["writable_bytes"]

    written_bytes = write_until_full(client, TIMEOUT_SECONDS)
    assert 0.9 * writable_bytes <= written_bytes <= 1.1 * writable_bytes
