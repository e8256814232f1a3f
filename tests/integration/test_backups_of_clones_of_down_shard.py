"""Scheduled backups while the shard of an image has no quorum."""

import os

from harness.client import Client, generate_data
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_s3_faults import REPOSITORY, server
from test_scheduled_backups import configure_workers

__all__ = ["server"]  # A fixture.

WORKER_SLOT_COUNT = 32


def test_independent_volume_gets_backups(start_cluster, server):
    cluster = start_cluster(**SMALL_CLUSTER | {"metadata_nodes": 11})
    workers = configure_workers(cluster, os.environ["CALDERA_S3_CONFIG"])
    cluster.run("volume", "create", "vm-own", "--size", MIB)
    cluster.run("metadata", "add-shards", "--total", 2, "--wait")
    cluster.run("volume", "create", "image", "--size", MIB)
    cluster.run("volume", "move", "image", "--shard", 2)
    cluster.run("volume", "flatten", "image", "--wait")
    Client(cluster.attach("image")).write(0, generate_data(MIB, seed=1))
    cluster.run("snapshot", "create", "image@base")
    cluster.run("volume", "clone", "image@base", "--shard-of", "vm-own",
                *(f"vm-{index}" for index in range(WORKER_SLOT_COUNT + 8)))
    cluster.kill_nodes(*workers, *(f"metadata-{index}" for index in range(7, 11)))
    cluster.start_nodes(*workers)  # Without cached maps.

    cluster.run("schedule", "set", "often", "--prefix", "vm-", "--every", "2s", "--keep", 2,
                "--repository", REPOSITORY, "--keep-backups", 10)

    def has_backups():
        result = cluster.run("backup", "list", REPOSITORY, "vm-own", expected_status=None)
        return result.stdout.count("vm-own@") >= 3

    wait_until(has_backups, "vm-own has 3 backups", 50)
