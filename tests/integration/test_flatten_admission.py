"""Flattenings in a queue that is so long that some job is always claimed."""

from harness.client import Client
from harness.cluster import MIB, TIB
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until

CLONE_COUNT = 1000


def create_clones(cluster, image, written_size, clone_count):
    Client(cluster.create_attached_volume(image, TIB)).write(0, b"i" * written_size)
    cluster.run("snapshot", "create", f"{image}@base")
    names = [f"{image}-{index}" for index in range(clone_count)]
    cluster.run("volume", "clone", f"{image}@base", *names)
    return names


def wait_for_writable_bytes(cluster, min_bytes, max_bytes):
    wait_until(lambda: min_bytes < cluster.get_status()["writable_bytes"] < max_bytes,
               "the heartbeats report the free space")


def has_flattened_volume(cluster, names):
    return any(volume["name"] in names and not volume["flattening"]
               for volume in cluster.run_json("volume", "list"))


def test_one_of_many_flattenings_finishes(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"disk_size": "48M"})
    names = create_clones(cluster, "image", 128 * MIB, CLONE_COUNT)
    wait_for_writable_bytes(cluster, 192 * MIB, 256 * MIB)

    cluster.run("volume", "flatten", *names)
    wait_until(lambda: has_flattened_volume(cluster, names), "a clone is flattened")


def test_small_flattening_passes_those_that_wait_for_space(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"disk_size": "48M"})
    large_names = create_clones(cluster, "large", 200 * MIB, CLONE_COUNT)
    small_names = create_clones(cluster, "small", MIB, 1)
    wait_for_writable_bytes(cluster, 100 * MIB, 200 * MIB)
    cluster.run("volume", "flatten", *large_names)

    cluster.run("volume", "flatten", *small_names)
    wait_until(lambda: has_flattened_volume(cluster, small_names), "the small clone is flattened")
