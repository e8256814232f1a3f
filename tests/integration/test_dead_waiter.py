"""A client without a relay that is killed while its writes wait for the owner."""

import time
from urllib.parse import urlsplit

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import KIB, MIB, Cluster
from harness.relay import run_guest, run_io
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import TIMEOUT_SECONDS, wait_until

DELIVERY_SECONDS = 2  # A close that is not behind unread data reaches the gateway within it.


def kill_waiting_guest(cluster: Cluster, uri: str, write_size: int) -> None:
    """`uri` is that of client 1, which sends two writes of `write_size` bytes."""
    parts = urlsplit(uri)
    with run_guest(f"driver=nbd,server.type=inet,server.host={parts.hostname},"
                   f"server.port={parts.port},export={parts.path[1:]}") as guest:
        for offset in (0, write_size):
            run_io(guest, f"aio_write -P {ord('w')} {offset} {write_size}")
        wait_until(lambda: cluster.get_clients("vm")[1]["is_waiting"], "the write waits")
        time.sleep(DELIVERY_SECONDS)
    time.sleep(DELIVERY_SECONDS)


@pytest.mark.parametrize("write_size", [4 * KIB, 2 * MIB])
def test_waiting_write_of_a_killed_client_is_dropped(start_cluster, write_size):
    cluster = start_cluster(**SMALL_CLUSTER)
    owner_uri = cluster.create_attached_volume("vm", 4 * MIB)
    owner = Client(owner_uri)
    owner.write(0, b"o" * BLOCK_SIZE)
    kill_waiting_guest(cluster, cluster.attach("vm"), write_size)
    owner.disconnect()
    time.sleep(DELIVERY_SECONDS)

    owner = Client(owner_uri)
    assert owner.read(0, 1) == b"o"
    assert try_write(owner, TIMEOUT_SECONDS) == "ok"
