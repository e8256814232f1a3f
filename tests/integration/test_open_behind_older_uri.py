"""Two URIs of one attachment, of which the older names a shard that is down."""

import subprocess
import time

from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, can_read
from harness.waiting import TIMEOUT_SECONDS, wait_until
from test_second_recovery import run_shard_nodes


def test_uri_from_after_a_move_opens_while_an_older_one_waits(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_shard_nodes(cluster):
        wait_until(lambda: len(cluster.run_json("metadata", "list")) == 6, "the nodes register")
        cluster.run("metadata", "add-shards", "--total", 2, "--wait")
        cluster.run("volume", "move", "vm", "--shard", 2)
        older_uri = cluster.attach("vm")
        cluster.run("volume", "move", "vm", "--shard", 1)
    newer_uri = cluster.attach("vm")

    with subprocess.Popen(["qemu-io", "-r", "-f", "raw", "-c", "read 0 4k", older_uri]) as older:
        try:
            time.sleep(3)  # Its handshake reaches the gateway.
            is_readable = can_read(newer_uri, 15)
        finally:
            older.kill()

    wait_until(lambda: can_read(newer_uri, TIMEOUT_SECONDS / 10) or time.sleep(2),
               "the newer URI opens without the other client")
    assert is_readable, "the URI from after the move has not opened for 15 s"
