"""Links with added latency. Needs root."""

import asyncio
import contextlib
import ctypes
import os
import socket
import struct
import threading
from collections.abc import Iterator

import pytest

from harness.cluster import MIB
from harness.load import run_tool

CLONE_NEWNET = 0x40000000
SO_ORIGINAL_DST = 80
RPC_PORT = 7400
PROXY_SOURCE_HOST = "127.255.255.254"


@contextlib.contextmanager
def enter_network_namespace() -> Iterator[None]:
    """Moves this thread, and the threads and processes that it starts, to a new namespace."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as original_namespace:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip(f"cannot create a network namespace: {os.strerror(ctypes.get_errno())}")
        try:
            run_tool("ip", "link", "set", "lo", "up")
            yield
        finally:
            assert libc.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


class DelayProxy:
    """Forwards redirected connections, and delays each direction by `delay_seconds`."""

    def __init__(self) -> None:
        self.delay_seconds = 0.0
        self.is_stopping = False

    async def forward_stream(self, reader: asyncio.StreamReader,
                             writer: asyncio.StreamWriter) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            while data := await reader.read(MIB):
                loop.call_later(self.delay_seconds, writer.write, data)
        loop.call_later(2 * self.delay_seconds, writer.close)

    async def serve_connection(self, reader: asyncio.StreamReader,
                               writer: asyncio.StreamWriter) -> None:
        address = writer.get_extra_info("socket").getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)
        port, host = struct.unpack("!2xH4s8x", address)
        with contextlib.suppress(OSError, asyncio.CancelledError):
            server_reader, server_writer = await asyncio.open_connection(
                socket.inet_ntoa(host), port, local_addr=(PROXY_SOURCE_HOST, 0))
            await asyncio.gather(self.forward_stream(reader, server_writer),
                                 self.forward_stream(server_reader, writer))

    async def serve_until_stopped(self, listener: socket.socket) -> None:
        async with await asyncio.start_server(self.serve_connection, sock=listener):
            while not self.is_stopping:
                await asyncio.sleep(0.1)


@contextlib.contextmanager
def run_delay_proxy(source_host: str, destination_hosts: list[str]) -> Iterator[DelayProxy]:
    """Redirects new RPC connections. Needs enter_network_namespace(), because it enables NAT."""
    proxy = DelayProxy()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        run_tool("nft", "-f", "-", input=f"""
            table ip delay_proxy {{
                chain output {{
                    type nat hook output priority -100;
                    ip saddr {source_host} ip daddr {{ {", ".join(destination_hosts)} }} \
                        tcp dport {RPC_PORT} redirect to :{listener.getsockname()[1]}
                }}
            }}""")
        thread = threading.Thread(target=asyncio.run, args=[proxy.serve_until_stopped(listener)])
        thread.start()
        try:
            yield proxy
        finally:
            proxy.is_stopping = True
            thread.join()
            run_tool("nft", "delete", "table", "ip", "delay_proxy")
