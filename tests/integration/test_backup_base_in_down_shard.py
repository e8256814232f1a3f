"""Scheduled backups while only the snapshots of the previous backups need a shard that is down."""

import os

from harness.client import Client, generate_data
from harness.cluster import KIB
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_backups_of_clones_of_down_shard import WORKER_SLOT_COUNT
from test_s3_faults import REPOSITORY, server
from test_scheduled_backups import configure_workers

__all__ = ["server"]  # A fixture.

VOLUME_SIZE = 256 * KIB


def test_independent_volume_gets_backups(start_cluster, server):
    cluster = start_cluster(**SMALL_CLUSTER | {"metadata_nodes": 11})
    workers = configure_workers(cluster, os.environ["CALDERA_S3_CONFIG"])
    names = [f"vm-{index}" for index in range(WORKER_SLOT_COUNT + 2)]
    cluster.run("volume", "create", "vm-own", *names, "--size", VOLUME_SIZE)
    cluster.run("metadata", "add-shards", "--total", 2, "--wait")
    cluster.run("volume", "move", *names, "--shard", 2)
    clients = [Client(item["uri"]) for item in cluster.run_json("volume", "attach", *names)]

    def overwrite_volumes(seed):
        for client in clients:
            client.write(0, generate_data(VOLUME_SIZE, seed))

    overwrite_volumes(seed=1)
    cluster.run("snapshot", "create", "--all", "base")
    for name in names:
        cluster.run("backup", "create", f"{name}@base", REPOSITORY)
    overwrite_volumes(seed=2)
    cluster.run("volume", "move", *names, "--shard", 1)
    overwrite_volumes(seed=3)
    wait_until(lambda: not any(info["chain_depth"] for info in cluster.run_json("volume", "list")),
               "the cluster has flattened the overwritten volumes")
    cluster.kill_nodes(*workers)
    cluster.kill_nodes(*(f"metadata-{index}" for index in range(7, 11)))  # Only in shard 2.
    cluster.start_nodes(*workers)  # Without cached maps.

    cluster.run("schedule", "set", "often", "--prefix", "vm-", "--every", "2s", "--keep", 2,
                "--repository", REPOSITORY, "--keep-backups", 10)

    def has_backups():
        result = cluster.run("backup", "list", REPOSITORY, "vm-own", expected_status=None)
        return result.stdout.count("vm-own@") >= 4

    wait_until(has_backups, "vm-own has 4 backups", 50)
