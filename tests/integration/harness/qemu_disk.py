"""QEMU's NBD client with the settings of a guest, which reconnects after a gateway's restart."""

import contextlib
import os
import random
import select
import subprocess
from collections.abc import Iterator
from urllib.parse import urlsplit

from harness.client import BLOCK_SIZE
from harness.waiting import TIMEOUT_SECONDS

PROMPT = b"qemu-io> "


class QemuDisk:
    """Keeps the expected contents of a volume. Any I/O error or wrong read fails an assertion."""

    def __init__(self, process: subprocess.Popen[bytes], contents: bytes) -> None:
        self.process = process
        self.contents = bytearray(contents)
        self.written_patterns: dict[int, int] = {}
        self.random = random.Random(1)
        self.expect_prompt()

    def expect_prompt(self) -> None:
        output = b""
        while not output.endswith(PROMPT):
            assert select.select([self.process.stdout], [], [], TIMEOUT_SECONDS)[0], "I/O timed out"
            data = os.read(self.process.stdout.fileno(), 4096)
            assert data, f"qemu-io exited: {output!r}"
            output += data
        assert output == PROMPT, output

    def run_command(self, command: str) -> None:
        os.write(self.process.stdin.fileno(), f"{command}\n".encode())
        self.expect_prompt()

    def write_and_verify(self) -> None:
        """Writes one block, and reads one of those written so far."""
        offset = self.random.randrange(0, len(self.contents), BLOCK_SIZE)
        pattern = self.written_patterns[offset] = self.random.randrange(1, 256)
        self.run_command(f"write -q -P {pattern} {offset} {BLOCK_SIZE}")
        self.contents[offset:offset + BLOCK_SIZE] = bytes([pattern]) * BLOCK_SIZE
        offset = self.random.choice(list(self.written_patterns))
        self.run_command(f"read -q -P {self.written_patterns[offset]} {offset} {BLOCK_SIZE}")


@contextlib.contextmanager
def open_qemu_disk(uri: str, contents: bytes) -> Iterator[QemuDisk]:
    address = urlsplit(uri)
    options = (f"driver=nbd,server.type=inet,server.host={address.hostname},"
               f"server.port={address.port},export={address.path[1:]},reconnect-delay=3600")
    with subprocess.Popen(["qemu-io", "--image-opts", options], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        try:
            yield QemuDisk(process, contents)
        finally:
            process.kill()
