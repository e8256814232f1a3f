"""A pipelined NBD client with simple replies, for machines that have only the standard library."""

import enum
import socket
import ssl
import struct
import urllib.parse
from pathlib import Path

GREETING = struct.Struct(">8s8sH")
OPTION = struct.Struct(">8sII")
OPTION_REPLY = struct.Struct(">QIII")
REQUEST = struct.Struct(">IHHQQI")
REPLY = struct.Struct(">IIQ")

DEFAULT_PORT = 10809
FLAG_FIXED_NEWSTYLE = 1
OPTION_MAGIC = b"IHAVEOPT"
OPTION_STARTTLS = 5
OPTION_GO = 7
OPTION_REPLY_ACK = 1
OPTION_REPLY_ERROR_BIT = 1 << 31
REQUEST_MAGIC = 0x25609513
REPLY_MAGIC = 0x67446698


class Command(enum.IntEnum):
    READ = 0
    WRITE = 1
    FLUSH = 3
    TRIM = 4
    WRITE_ZEROES = 6


class ExportRefusedError(Exception):
    """The server answered an option with an error."""


class NbdClient:
    """Every method raises OSError if the connection is lost, and none has a timeout."""

    def __init__(self, uri: str, authority_path: Path) -> None:
        """The certificate at `authority_path` is read only for an nbds:// URI."""
        parts = urllib.parse.urlsplit(uri)
        self._read_sizes: dict[int, int] = {}
        self._socket = socket.create_connection((parts.hostname, parts.port or DEFAULT_PORT))
        self._reader = self._socket.makefile("rb")
        try:
            self._configure_socket()
            self._exchange_greeting()
            if parts.scheme == "nbds":
                self._start_tls(authority_path)
            name = urllib.parse.unquote(parts.path[1:]).encode()
            self._negotiate_option(OPTION_GO, struct.pack(f">I{len(name)}sH", len(name), name, 0))
        except (OSError, ExportRefusedError):
            self.close()
            raise

    def send_request(self, cookie: int, command: Command, offset: int, size: int,
                     payload: bytes) -> None:
        self._read_sizes[cookie] = size if command == Command.READ else 0
        header = REQUEST.pack(REQUEST_MAGIC, 0, command, cookie, offset, size)
        self._socket.sendall(header + payload)

    def receive_reply(self) -> tuple[int, int, bytes]:
        """Returns the cookie, the error number and the data of the next reply."""
        magic, error, cookie = REPLY.unpack(self._receive_bytes(REPLY.size))
        assert magic == REPLY_MAGIC, f"reply magic is {magic:#x}, expected {REPLY_MAGIC:#x}"
        size = self._read_sizes.pop(cookie)
        return cookie, error, b"" if error else self._receive_bytes(size)

    def close(self) -> None:
        """Closes the socket without NBD_CMD_DISC, as a crash of the client does."""
        self._reader.close()
        self._socket.close()

    def _configure_socket(self) -> None:
        """Keepalive probes detect a server that lost power with requests in flight."""
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 2)

    def _exchange_greeting(self) -> None:
        _, magic, _ = GREETING.unpack(self._receive_bytes(GREETING.size))
        assert magic == OPTION_MAGIC, f"greeting magic is {magic!r}, expected {OPTION_MAGIC!r}"
        self._socket.sendall(struct.pack(">I", FLAG_FIXED_NEWSTYLE))

    def _start_tls(self, authority_path: Path) -> None:
        self._negotiate_option(OPTION_STARTTLS, b"")
        context = ssl.create_default_context(cafile=authority_path)
        context.check_hostname = False  # A local cluster's certificates name no load balancer.
        self._reader.close()
        self._socket = context.wrap_socket(self._socket)
        self._reader = self._socket.makefile("rb")

    def _negotiate_option(self, option: int, payload: bytes) -> None:
        self._socket.sendall(OPTION.pack(OPTION_MAGIC, option, len(payload)) + payload)
        reply_type = None
        while reply_type != OPTION_REPLY_ACK:
            _, _, reply_type, size = OPTION_REPLY.unpack(self._receive_bytes(OPTION_REPLY.size))
            message = self._receive_bytes(size)
            if reply_type & OPTION_REPLY_ERROR_BIT:
                raise ExportRefusedError(f"option reply {reply_type:#x}: {message!r}")

    def _receive_bytes(self, size: int) -> bytes:
        try:
            data = self._reader.read(size)
        except ssl.SSLError as error:  # It is an OSError, but must not count as a lost connection.
            raise AssertionError("the server sent an invalid TLS record") from error
        if len(data) < size:
            raise ConnectionResetError(f"connection closed after {len(data)} of {size} bytes")
        return data
