"""Invalid input from one client of a relay does not affect the others."""

import contextlib
import socket
import struct

from harness.client import Client
from harness.cluster import MIB
from harness.relay import get_relay
from harness.waiting import TIMEOUT_SECONDS
from test_guest_ownership import cluster
from test_hypervisor_settings import attach_through_relay

__all__ = ["cluster"]  # A fixture.

OPTION_GO = 7
REPLY_ACK, REPLY_INFO, REPLY_ERROR_UNKNOWN = 1, 3, 1 << 31 | 6
COMMAND_READ, COMMAND_WRITE, COMMAND_FLUSH = 0, 1, 3


def open_export(connection: socket.socket, path: str, export_name: bytes) -> int:
    """Returns the type of the last reply."""
    connection.settimeout(TIMEOUT_SECONDS)
    connection.connect(path)
    payload = struct.pack(">I", len(export_name)) + export_name + bytes(2)
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", OPTION_GO, len(payload)) + payload)
    with connection.makefile("rb") as replies:
        replies.read(18)
        while True:
            reply_type, length = struct.unpack(">12xII", replies.read(20))
            replies.read(length)
            if reply_type != REPLY_INFO:
                return reply_type


def encode_request(command: int, cookie: int, offset: int, length: int) -> bytes:
    return struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, offset, length)


def test_invalid_device_token_is_refused(cluster):
    guest = Client(attach_through_relay(cluster, "vm"))
    relay = get_relay(cluster)

    for export_name in (b"1:\xff", b"1:" + 16 * b"\xff", b"1:", b"1:" + 17 * b"a", b"\xff"):
        with socket.socket(socket.AF_UNIX) as connection:
            assert open_export(connection, relay["socket"], export_name) == REPLY_ERROR_UNKNOWN

    guest.write(0, b"data")
    assert get_relay(cluster) == relay


def test_duplicate_cookies_end_only_their_connection(cluster):
    """The relay takes the flush's reply for the read's, and so overlooks that of the write."""
    guest = Client(attach_through_relay(cluster, "vm"))
    relay = get_relay(cluster)
    payload_size = 32 * 1024
    requests = (encode_request(COMMAND_READ, 1, 0, 4096) + encode_request(COMMAND_FLUSH, 1, 0, 0)
                + encode_request(COMMAND_WRITE, 2, 16 * MIB, payload_size) + bytes(payload_size))

    with socket.socket(socket.AF_UNIX) as connection, contextlib.suppress(ConnectionError):
        assert open_export(connection, relay["socket"], b"1") == REPLY_ACK
        with connection.makefile("rb") as replies:
            for _ in range(1024 * MIB // payload_size):
                connection.sendall(requests)
                replies.read(3 * 16 + 4096)

    assert get_relay(cluster) == relay
    guest.write(0, b"data")
