"""The order of the writes that pass through one relay."""

import re
import time

import pytest

from harness.client import BLOCK_SIZE, Client, assert_same_data, generate_data
from harness.cluster import GIB, MIB, Cluster
from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.gateway_group import NBD_PORT
from harness.load import run_tool
from harness.scenarios import SMALL_CLUSTER, get_outcome, try_write, write_until_full
from harness.waiting import TIMEOUT_SECONDS, wait_until
from test_hypervisor_settings import attach_through_relay


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
def test_relay_does_not_restore_replaced_data(cluster: Cluster) -> None:
    uri = cluster.create_attached_volume("vm", "1M")
    guest = Client(attach_through_relay(cluster, "vm"))
    guest.write(0, generate_data(BLOCK_SIZE, 1))
    relay_pid = cluster.run_json("relay", "list")[0]["pid"]
    relay_port = re.search(rf":(\d+) .*pid={relay_pid},", run_tool("ss", "-Htnp"))[1]
    reader = Client(uri)
    data, zeros = generate_data(BLOCK_SIZE, 2), bytes(BLOCK_SIZE)
    with drop_matching_packets(f"tcp sport {NBD_PORT} tcp dport {relay_port}"):
        write = guest.begin_write(0, data)
        wait_until(lambda: reader.read(0, BLOCK_SIZE) == data, "the write is visible")
        discard = guest.handle.aio_trim(BLOCK_SIZE, 0)
        time.sleep(13)  # The relay reconnects after 10 s of silence.
    guest.wait_for_reply(write)
    guest.wait_for_reply(discard)
    assert_same_data(reader.read(0, BLOCK_SIZE), zeros)


def test_restarted_guest_can_discard_on_a_full_cluster(start_cluster) -> None:
    cluster = start_cluster(**SMALL_CLUSTER)
    filler = Client(cluster.create_attached_volume("vm", GIB))
    size = write_until_full(filler, TIMEOUT_SECONDS)
    filler.handle.shutdown()
    guest = Client(attach_through_relay(cluster, "vm"))
    try_write(guest, 2, GIB - 8 * MIB, 8 * MIB)
    assert get_outcome(guest, guest.handle.aio_trim(size, 0), TIMEOUT_SECONDS) == "ok"
