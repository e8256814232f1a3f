"""A client that never reconnects keeps its connection when its relay is killed or upgraded."""

import os
import random
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from harness.client import BLOCK_SIZE, Client, assert_same_data
from harness.cluster import MIB
from harness.relay import find_store_pid, get_relay, kill_process, restart_relay
from harness.waiting import wait_until
from test_guest_ownership import cluster
from test_hypervisor_settings import attach_through_relay

__all__ = ["cluster"]  # A fixture.

KILL_COUNT = 300
IORING_ENTER_NO_IOWAIT = 1 << 7


@pytest.mark.sanitized
@pytest.mark.parametrize("options", [(), ("--shared",)], ids=["exclusive", "shared"])
def test_requests_in_flight_survive_kills_of_the_relay(cluster, options):
    client = Client(attach_through_relay(cluster, "vm", *options))
    generator = random.Random(1)

    def kill_repeatedly():
        for _ in range(KILL_COUNT):
            time.sleep(random.uniform(0, 0.03))
            cluster.run("relay", "restart")

    # Each half of the volume is written while the other one is read.
    contents = {}
    with ThreadPoolExecutor() as executor:
        killer = executor.submit(kill_repeatedly)
        while not killer.done():
            first_offset = MIB if 0 in contents else 0
            writes = {offset: generator.randbytes(generator.choice([512, BLOCK_SIZE, MIB // 2]))
                      for offset in range(first_offset, 16 * MIB, 2 * MIB)}
            reads = [client.begin_read(offset, len(data)) for offset, data in contents.items()]
            for cookie in [client.begin_write(*write) for write in writes.items()]:
                client.wait_for_reply(cookie)
            for (cookie, data), expected in zip(reads, contents.values()):
                client.wait_for_reply(cookie)
                assert_same_data(data, expected)
            contents = writes
        killer.result()


def test_connection_is_stored_before_its_handshake_ends(cluster):
    uri = attach_through_relay(cluster, "vm")
    # The relay is killed before its first message with descriptors, at whichever sendmsg() that is.
    for call_number in range(1, 20):
        relay = get_relay(cluster)
        with subprocess.Popen(["strace", "-p", str(relay["pid"]), "-e", "trace=sendmsg", "-e",
                               f"inject=sendmsg:signal=KILL:when={call_number}"],
                              stderr=subprocess.PIPE, text=True) as tracer:
            assert "attached" in tracer.stderr.readline()
            try:
                client = Client(uri)
            except nbd.Error:
                client = None
            cluster.run("relay", "restart")
            has_sent_descriptors = "SCM_RIGHTS" in tracer.stderr.read()
        if client:
            assert has_sent_descriptors and client.read(0, 1) == b"\0"
            return
    pytest.fail("no handshake has succeeded")


def test_relay_replaces_a_killed_descriptor_store(cluster):
    client = Client(attach_through_relay(cluster, "vm"))
    relay = get_relay(cluster)
    kill_process(find_store_pid(relay))
    store_pid = wait_until(lambda: find_store_pid(relay), "another store starts")
    wait_until(lambda: any("memfd" in str(path.resolve())
                           for path in Path(f"/proc/{store_pid}/fd").iterdir()),
               "the store has the connection")
    restart_relay(cluster)
    client.write(0, b"data")
    client.handle.shutdown()
    cluster.run("relay", "remove", relay["name"])
    wait_until(lambda: not find_store_pid(relay), "the store exits")


def test_relay_reports_holes(cluster):
    client = Client(attach_through_relay(cluster, "vm"))
    client.write(MIB, b"x" * BLOCK_SIZE)
    expected = [(0, MIB), (MIB + BLOCK_SIZE, 15 * MIB - BLOCK_SIZE)]
    assert client.get_zero_extents() == expected
    cluster.restart_gateways()
    assert client.get_zero_extents() == expected
    restart_relay(cluster)
    assert client.get_zero_extents() == expected


def test_idle_relay_sleeps_without_iowait(cluster):
    if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 15):
        pytest.skip("needs Linux 6.15")
    client = Client(attach_through_relay(cluster, "vm"))
    directory = Path(f"/proc/{get_relay(cluster)['pid']}")

    def count_wakeups():
        return int(re.search(r"\nvoluntary\S+\s+(\d+)", (directory / "status").read_text())[1])

    time.sleep(3)
    initial_count = count_wakeups()
    time.sleep(10)
    assert count_wakeups() - initial_count <= 4
    fields = wait_until(lambda: (directory / "syscall").read_text().split()[1:], "the relay sleeps")
    assert int(fields[3], 16) & IORING_ENTER_NO_IOWAIT
    assert client.read(0, 1) == b"\0"


def test_more_connections_than_one_message_holds_survive_a_restart(cluster):
    uri = attach_through_relay(cluster, "vm", "--read-only")
    clients = [Client(uri) for _ in range(260)]

    restart_relay(cluster)

    assert [client.read(0, 1) for client in clients] == len(clients) * [b"\0"]
