"""A gateway ends the handshake of a client that has closed its socket."""

import os
import socket
import struct
from urllib.parse import urlsplit

import pytest

from harness.cluster import MIB
from harness.gateway_group import NBD_PORT
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until


@pytest.mark.parametrize("trailing_size", [0, 140_000])
def test_closed_handshakes_release_their_descriptors(start_cluster, trailing_size):
    cluster = start_cluster(**SMALL_CLUSTER | {"shards": 2})
    uri = cluster.create_attached_volume("vm", MIB)
    empty_shard = 3 - cluster.run_json("volume", "info", "vm")["shard"]
    name = f"{empty_shard}-1-{os.urandom(16).hex()}".encode()
    descriptor_directory = f"/proc/{cluster.get_nodes()['gateway-0']['pid']}/fd"
    for _ in range(500):
        with socket.create_connection((urlsplit(uri).hostname, NBD_PORT), 30) as connection:
            connection.recv(18, socket.MSG_WAITALL)
            connection.sendall(struct.pack(">I8sIII", 1, b"IHAVEOPT", 7, len(name) + 6, len(name))
                               + name + bytes(2 + trailing_size))
    # The timeout is below the 5 minutes after which every handshake ends.
    wait_until(lambda: len(os.listdir(descriptor_directory)) < 200, "the handshakes have ended",
               timeout_seconds=60)
