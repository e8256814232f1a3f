"""Reads through a relay whose writes wait for an eleventh storage host."""

import time

from harness.client import BLOCK_SIZE, Client, generate_data
from harness.cluster import MIB
from harness.relay_proxy import run_proxy
from harness.scenarios import SMALL_CLUSTER, get_outcome, try_write
from harness.waiting import TIMEOUT_SECONDS


def test_read_continues_behind_a_resent_write(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    with run_proxy(cluster) as proxy:
        guest = Client(proxy.add_relay(cluster.create_attached_volume("vm", 32 * MIB)))
        guest.write(0, generate_data(MIB, 1))
        cluster.kill_nodes("storage-0")
        assert try_write(guest, 5, MIB, 18 * MIB) == "timeout"
        proxy.drop_connections()
        time.sleep(3)  # The relay resends the write.

        cookie, _data = guest.begin_read(0, BLOCK_SIZE)

        assert get_outcome(guest, cookie, TIMEOUT_SECONDS) == "ok"
