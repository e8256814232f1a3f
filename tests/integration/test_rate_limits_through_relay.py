"""A guest behind a relay is charged once for each request."""

import time

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from known_issues.test_guest_failover import make_relay_uri

VOLUME_SIZE = 32 * MIB


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER | {"disk_size": "64M"})


def connect_with_limit(cluster, *limit_options):
    cluster.run("volume", "create", "vm", "--size", VOLUME_SIZE)
    cluster.run("volume", "limit", "vm", *limit_options)
    return Client(make_relay_uri(cluster.attach("vm", "--format=qemu")))


@pytest.mark.parametrize("is_write", [False, True], ids=["read", "write"])
def test_large_request_counts_as_one_operation(cluster, is_write):
    client = connect_with_limit(cluster, "--iops", 1)
    request_count = 3

    start_time = time.monotonic()
    for _ in range(request_count):
        client.write(0, b"w" * VOLUME_SIZE) if is_write else client.read(0, VOLUME_SIZE)

    # The limit admits one operation a second, so this is an upper bound of the charged ones.
    assert time.monotonic() - start_time < 0.8 * request_count * VOLUME_SIZE / MIB


def test_throttled_read_is_sent_once(cluster):
    client = connect_with_limit(cluster, "--bandwidth", 2 * MIB)
    read_count = 12

    cookies = set()
    for index in range(read_count):
        cookies.add(client.begin_write(2 * index * MIB, b"w" * MIB))
        cookies.add(client.begin_read((2 * index + 1) * MIB, MIB)[0])
    while cookies:
        client.handle.poll(100)
        cookies = {cookie for cookie in cookies if not client.handle.aio_command_completed(cookie)}

    wait_until(lambda: cluster.get_counter("nbd_read_bytes", "gateway") >= read_count * MIB,
               "the gateway has counted the reads")
    assert cluster.get_counter("nbd_read_bytes", "gateway") == read_count * MIB
