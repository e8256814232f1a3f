"""A client of a relay that sends many writes before it receives their replies."""

import os
import re
import select
import socket
import struct

import pytest

from harness.cluster import MIB
from harness.relay import attach_for_qemu, get_relay
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import TIMEOUT_SECONDS, wait_until

REQUEST, REQUEST_MAGIC = struct.Struct(">I2xHQQI"), 0x25609513
REPLY = struct.Struct(">IIQ")
COMMAND_READ, COMMAND_WRITE, COMMAND_DISCONNECT = 0, 1, 2
MAX_REQUEST_COUNT = 1024  # The relay reads no further request of a connection.
OPTION_EXPORT_NAME = 1
HANDSHAKE_FLAGS = 3
GREETING_SIZE, EXPORT_REPLY_SIZE = 18, 10
READ_LENGTH = 4 * MIB  # Above the size of the socket's buffer.
WRITE_LENGTH = 4 * MIB
# After this time without progress, the relay counts as applying backpressure.
SEND_TIMEOUT_SECONDS = 10


def open_export(connection, image_options):
    path, name = re.search(r"server\.path=([^,]+),export=(\d+)", image_options).groups()
    connection.connect(path)
    connection.recv(GREETING_SIZE, socket.MSG_WAITALL)
    connection.sendall(struct.pack(">I8sII", HANDSHAKE_FLAGS, b"IHAVEOPT", OPTION_EXPORT_NAME,
                                   len(name)) + name.encode())
    assert len(connection.recv(EXPORT_REPLY_SIZE, socket.MSG_WAITALL)) == EXPORT_REPLY_SIZE


def send_writes(connection, write_count):
    """Returns the number of writes that were sent completely."""
    connection.settimeout(SEND_TIMEOUT_SECONDS)
    for index in range(write_count):
        header = REQUEST.pack(REQUEST_MAGIC, COMMAND_WRITE, index + 1, READ_LENGTH, WRITE_LENGTH)
        try:
            connection.sendall(header + bytes(WRITE_LENGTH))
        except TimeoutError:
            return index
    return write_count


@pytest.mark.parametrize("write_count", [16, 140])
def test_relay_survives_writes_behind_an_unread_reply(start_cluster, write_count):
    cluster = start_cluster(**SMALL_CLUSTER | {"disk_size": "96M"})
    cluster.run("volume", "create", "vm", "--size", READ_LENGTH + WRITE_LENGTH)
    image_options = attach_for_qemu(cluster)
    with (socket.socket(socket.AF_UNIX) as connection,
          open(os.pidfd_open(get_relay(cluster)["pid"]), "rb", 0) as relay_pidfd):
        open_export(connection, image_options)
        connection.sendall(REQUEST.pack(REQUEST_MAGIC, COMMAND_READ, 0, 0, READ_LENGTH))
        assert select.select([connection], [], [], TIMEOUT_SECONDS)[0]

        sent_count = send_writes(connection, write_count)

        assert not select.select([relay_pidfd], [], [], 1)[0], (
            f"the relay exited after {sent_count} writes of {WRITE_LENGTH} bytes")
        connection.settimeout(TIMEOUT_SECONDS)
        with connection.makefile("rb") as replies:
            assert replies.read(REPLY.size + READ_LENGTH)[REPLY.size:] == bytes(READ_LENGTH)
            assert not any(REPLY.unpack(replies.read(REPLY.size))[1] for _ in range(sent_count))


def test_disconnect_behind_unread_writes_ends_the_guest(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", READ_LENGTH + WRITE_LENGTH)
    image_options = attach_for_qemu(cluster)
    with socket.socket(socket.AF_UNIX) as connection:
        open_export(connection, image_options)
        send_writes(connection, 1)
        assert not REPLY.unpack(connection.makefile("rb").read(REPLY.size))[1]
        cluster.kill_nodes("storage-0")
        for cookie in range(MAX_REQUEST_COUNT + 1):
            connection.sendall(REQUEST.pack(REQUEST_MAGIC, COMMAND_WRITE, cookie, 0, 1) + b"w")
        connection.sendall(REQUEST.pack(REQUEST_MAGIC, COMMAND_DISCONNECT, 0, 0, 0))

    wait_until(lambda: not cluster.get_clients("vm")[0]["is_owner"], "the guest is released")
