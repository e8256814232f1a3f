"""Flattenings that each fit into the free space, but do not fit together."""

import time

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until

pytestmark = pytest.mark.large

WRITE_SIZE = 32 * MIB


def write_image(cluster, name, size):
    cluster.run("volume", "create", name, "--size", size)
    client = Client(cluster.attach(name))
    for offset in range(0, size, WRITE_SIZE):
        client.write(offset, b"i" * WRITE_SIZE)
    cluster.run("snapshot", "create", f"{name}@base")
    cluster.run("volume", "detach", name, "--force")


def count_flattened_clones(cluster):
    clones = [volume for volume in cluster.run_json("volume", "list")
              if volume["name"].startswith("clone")]
    return sum(not clone["flattening"] for clone in clones)


@pytest.mark.parametrize("clone_count", [1, 2])
def test_one_of_two_flattenings_finishes(start_cluster, clone_count):
    cluster = start_cluster(**SMALL_CLUSTER | {"disk_size": "520M"})
    write_image(cluster, "image", 1600 * MIB)
    names = [f"clone-{index}" for index in range(clone_count)]
    cluster.run("volume", "clone", "image@base", *names)
    time.sleep(3)  # The heartbeats report the free space.
    assert 2100 * MIB < cluster.get_status()["writable_bytes"] < 2500 * MIB

    cluster.run("volume", "flatten", *names)
    wait_until(lambda: count_flattened_clones(cluster), "a clone is flattened")
