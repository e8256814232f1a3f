"""A drain that lowers the live limit below the live data."""

import time

from harness.client import BLOCK_SIZE, TRANSFER_SIZE, Client, generate_data
from harness.cluster import GIB, MIB
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import TIMEOUT_SECONDS, wait_until

# The live limit is about 1,810 MiB of client data with 13 disks of 256 MiB, and 1,640 MiB with 12.
# Smaller disks have no limit.
DATA_SIZE = 1700 * MIB


def test_accepted_drain_leaves_space_for_writes(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 13, "disk_size": "256M"})
    client = Client(cluster.create_attached_volume("vm", 2 * GIB))
    data = generate_data(TRANSFER_SIZE, "vm")
    for offset in range(0, DATA_SIZE, TRANSFER_SIZE):
        client.write(offset, data)
    assert try_write(client, TIMEOUT_SECONDS, DATA_SIZE) == "ok"
    cluster.wait_until_healthy()

    def try_drain() -> str | None:
        """Returns None if the refusal is due to a node that counts as down under load."""
        result = cluster.run("node", "drain", "storage-0", "--wait", expected_status=None)
        assert result.returncode == 0 or "cannot drain" in result.stderr, result.stderr
        if "active, up and not in maintenance" in result.stderr:
            return None
        return "refused" if result.returncode else "finished"

    drain_outcome = wait_until(try_drain, "the drain finishes, or is refused for its space")

    for index in range(1, 11):  # The gateway learns the new limit with a later cluster view.
        time.sleep(1)
        write_outcome = try_write(client, TIMEOUT_SECONDS, DATA_SIZE + index * BLOCK_SIZE)
        assert write_outcome in ("ok", "ENOSPC")
        assert write_outcome == "ok", (
            f"a write gets {write_outcome} after the drain: outcome={drain_outcome}")
