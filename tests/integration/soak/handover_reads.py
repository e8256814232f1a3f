"""Reads during a handover, checked against the acknowledged writes."""

import random
import time

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.firewall import drop_packets
from harness.scenarios import SMALL_CLUSTER, get_outcome, restart_on_blank_disks
from harness.waiting import wait_until


@pytest.mark.parametrize("action", ["takeover", "destage", "patch"])
def test_handover_read_is_current(start_cluster, action):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    cluster.run("volume", "create", "vm", "--size", MIB)
    client = Client(cluster.attach("vm", "--gateway", "gateway-0"))
    expected = bytearray(MIB)
    for _ in range(100):
        offset = random.randrange(MIB - 9000)
        expected[offset:offset + 9000] = data = random.randbytes(9000)
        client.write(offset, data)
    cluster.pause_nodes("worker-0")
    with drop_packets(cluster, ["gateway-0"], ["storage-1"]):
        restart_on_blank_disks(cluster, "storage-0")
        wait_until(lambda: "tail handed over" in cluster.read_logs()["gateway-0"], "a handover")
        assert client.read_all() == expected
        if action == "takeover":
            successor = Client(cluster.attach("vm", "--gateway", "gateway-1", "--force"))
            successor.write(0, b"n" * BLOCK_SIZE)
            cookie, _data = client.begin_read(0, BLOCK_SIZE)
            cluster.resume_nodes("worker-0")
            assert get_outcome(client, cookie, 8) != "ok"
            return
        cluster.resume_nodes("worker-0")
        if action == "destage":
            cluster.run("snapshot", "create", "vm@s")
            deadline = time.monotonic() + 8
            while time.monotonic() < deadline:
                assert client.read_all() == expected
        expected[100:9100] = data
        cookie = client.begin_write(100, data)
    client.wait_for_reply(cookie)
    assert client.read_all() == expected
