"""Volumes of several address ranges that hold data only in a few regions."""

import hashlib
import random

from harness.client import BLOCK_SIZE, Client
from harness.cluster import GIB, KIB, MIB

CELL_SIZE = 512
REGION_SIZE = 2 * MIB
# The second region spans the boundary between two ranges.
REGION_OFFSETS = (0, 64 * GIB - REGION_SIZE // 2, 192 * GIB)
VOLUME_SIZE = REGION_OFFSETS[-1] + REGION_SIZE
CONTENTS_SIZE = len(REGION_OFFSETS) * REGION_SIZE


def generate_cells(generator: random.Random, length: int) -> bytes:
    """Each cell repeats its own 7 bytes, so that it and its parity compress well."""
    return b"".join((generator.randbytes(7) * CELL_SIZE)[:CELL_SIZE]
                    for _ in range(length // CELL_SIZE))


def modify_regions(client: Client, contents: bytearray, generator: random.Random,
                   request_count: int) -> None:
    """Sends journaled writes, direct writes and discards, and applies them to `contents`."""
    for index in range(request_count):
        length = 256 * KIB if index % 100 == 0 else generator.choice([1, 1, 4]) * BLOCK_SIZE
        region = generator.randrange(len(REGION_OFFSETS))
        offset = generator.randrange(0, REGION_SIZE - length + 1, BLOCK_SIZE)
        if index % 10 == 9:
            data = bytes(length)
            client.discard(REGION_OFFSETS[region] + offset, length)
        else:
            data = generate_cells(generator, length)
            client.write(REGION_OFFSETS[region] + offset, data)
        start = region * REGION_SIZE + offset
        contents[start:start + length] = data


def read_regions(uri: str) -> bytes:
    """Returns the concatenated regions. Fails unless everything outside them is zero."""
    client = Client(uri)
    assert client.size == VOLUME_SIZE
    data_start = 0
    for offset, length in [*client.get_zero_extents(), (VOLUME_SIZE, 0)]:
        assert data_start == offset or any(start <= data_start and offset <= start + REGION_SIZE
                                           for start in REGION_OFFSETS), f"data at {data_start}"
        data_start = offset + length
    return b"".join(client.read(offset, REGION_SIZE) for offset in REGION_OFFSETS)


def compute_digest(contents: bytes) -> str:
    return hashlib.sha256(contents).hexdigest()
