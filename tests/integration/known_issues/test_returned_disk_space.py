"""Space after storage nodes have started once with an unmounted data_dir."""

import random

from harness.client import Client
from harness.cluster import KIB, MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes, try_write
from test_repeated_disk_swaps import swap_disks

VOLUME_SIZE = 112 * MIB  # 40% of writable_bytes.
WRITE_SIZE = 64 * KIB
PASS_COUNT = 3


@expect_failure("an original disk that returns is unconfirmed for 7 days, so sources are retained")
def test_overwrites_continue_after_the_original_disks_return(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 14})
    names = cluster.get_node_names("storage")
    reconfigure_nodes(cluster, *names, accept_data_loss="no")
    cluster.wait_until_healthy()
    client = Client(cluster.create_attached_volume("vm", VOLUME_SIZE))
    client.write(0, b"a" * VOLUME_SIZE)
    swap_disks(cluster, names[:8], "original")
    swap_disks(cluster, names[:8], "interim", "original")

    offsets = list(range(0, VOLUME_SIZE, WRITE_SIZE)) * PASS_COUNT
    random.Random(1).shuffle(offsets)
    for index, offset in enumerate(offsets):
        outcome = try_write(client, 70, offset, WRITE_SIZE)
        check_promise(outcome == "ok", f"overwrite {index} ended with {outcome}")
