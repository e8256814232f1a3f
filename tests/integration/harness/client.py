"""NBD clients whose every wait has a timeout. A failed request raises nbd.Error."""

import contextlib
import random
import time
from collections.abc import Callable, Iterator

import nbd
import pytest

from harness.cluster import GIB, KIB, MIB
from harness.waiting import TIMEOUT_SECONDS

BLOCK_SIZE = 4 * KIB
TRANSFER_SIZE = 4 * MIB


def generate_data(length: int, seed: object) -> bytes:
    return random.Random(str(seed)).randbytes(length)


def assert_same_data(actual: bytes, expected: bytes) -> None:
    """Reports the first differing offset, where pytest would diff megabytes."""
    if actual != expected:
        offset = next((index for index, (left, right) in enumerate(zip(actual, expected))
                       if left != right), min(len(actual), len(expected)))
        pytest.fail(f"offset {offset}: {actual[offset:offset + 16].hex()} of {len(actual)} bytes, "
                    f"expected {expected[offset:offset + 16].hex()} of {len(expected)} bytes")


@contextlib.contextmanager
def expect_nbd_error(errno_name: str) -> Iterator[None]:
    with pytest.raises(nbd.Error) as raised:
        yield
    assert raised.value.errno == errno_name, str(raised.value)


class Client:
    """One connection. Dropping the last reference closes the socket, without NBD_CMD_DISC."""

    def __init__(self, uri: str) -> None:
        self.handle = nbd.NBD()
        self.handle.set_strict_mode(0)  # Invalid requests reach the server.
        self.handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
        self.handle.aio_connect_uri(uri)
        assert self.poll_until(self.handle.aio_is_ready), "the handshake timed out"
        self.size = self.handle.get_size()

    def poll_until(self, condition: Callable[[], bool],
                   timeout_seconds: float = TIMEOUT_SECONDS) -> bool:
        deadline = time.monotonic() + timeout_seconds
        while not condition():
            if time.monotonic() > deadline:
                return False
            self.handle.poll(100)
        return True

    def disconnect(self) -> None:
        """Sends NBD_CMD_DISC, which releases the ownership, and waits for the server's close."""
        self.handle.aio_disconnect(0)
        assert self.poll_until(self.handle.aio_is_closed), "the disconnect timed out"

    def poll_reply(self, cookie: int, timeout_seconds: float) -> bool:
        """Returns whether the request `cookie` succeeded within `timeout_seconds`."""
        return self.poll_until(lambda: self.handle.aio_command_completed(cookie), timeout_seconds)

    def wait_for_reply(self, cookie: int) -> None:
        assert self.poll_reply(cookie, TIMEOUT_SECONDS), f"request {cookie} timed out"

    def begin_write(self, offset: int, data: bytes) -> int:
        return self.handle.aio_pwrite(data, offset)

    def begin_read(self, offset: int, length: int) -> tuple[int, bytearray]:
        data = bytearray(length)
        return self.handle.aio_pread(data, offset), data

    def write(self, offset: int, data: bytes) -> None:
        for start in range(0, len(data), TRANSFER_SIZE):
            self.wait_for_reply(self.begin_write(offset + start, data[start:start + TRANSFER_SIZE]))

    def read(self, offset: int, length: int) -> bytes:
        parts = []
        for start in range(0, length, TRANSFER_SIZE):
            cookie, data = self.begin_read(offset + start, min(TRANSFER_SIZE, length - start))
            self.wait_for_reply(cookie)
            parts.append(data)
        return b"".join(parts)

    def read_all(self) -> bytes:
        return self.read(0, self.size)

    def discard(self, offset: int, length: int) -> None:
        self.wait_for_reply(self.handle.aio_trim(length, offset))

    def write_zeroes(self, offset: int, length: int) -> None:
        self.wait_for_reply(self.handle.aio_zero(length, offset))

    def get_zero_extents(self) -> list[tuple[int, int]]:
        """Returns the offset and length of each extent that block status reports as zeros."""
        extents = []
        offset = 0

        def add_extents(_context: str, _offset: int, entries: list[int], _error: object) -> None:
            nonlocal offset
            for length, flags in zip(entries[::2], entries[1::2]):
                if flags & nbd.STATE_ZERO:
                    extents.append((offset, length))
                offset += length

        while offset < self.size:
            length = min(self.size - offset, 2 * GIB)
            self.wait_for_reply(self.handle.aio_block_status(length, offset, add_extents))
        return extents


def assert_contents(uri: str, expected: bytes) -> None:
    assert_same_data(Client(uri).read_all(), expected)


class ModelClient:
    """Modifies a volume at random, and keeps its expected contents."""

    def __init__(self, uri: str, initial_contents: bytes | None = None) -> None:
        self.uri = uri
        self.client = Client(uri)
        self.contents = bytearray(initial_contents or self.client.size)
        self.random = random.Random(self.contents[:16].hex())

    def reconnect(self, uri: str | None = None) -> None:
        self.uri = uri or self.uri
        self.client = Client(self.uri)

    def write_at(self, offset: int, length: int) -> None:
        data = self.random.randbytes(length)
        self.client.write(offset, data)
        self.contents[offset:offset + length] = data

    def fill(self) -> None:
        self.write_at(0, len(self.contents))

    def modify(self, request_count: int, alignment: int = BLOCK_SIZE) -> None:
        """Sends journaled writes, with a few direct writes, discards and write-zeroes."""
        for _ in range(request_count):
            max_length = self.random.choices([4 * KIB, 64 * KIB, MIB], [10, 9, 1])[0]
            length = self.random.randrange(alignment, max_length + 1, alignment)
            offset = self.random.randrange(0, len(self.contents) - length + 1, alignment)
            if self.random.random() < 0.9:
                self.write_at(offset, length)
            else:
                self.random.choice([self.client.discard, self.client.write_zeroes])(offset, length)
                self.contents[offset:offset + length] = bytes(length)

    def verify(self) -> None:
        """Reads the whole volume through a new connection."""
        assert_contents(self.uri, self.contents)
