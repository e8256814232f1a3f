"""A TCP proxy between a relay and gateway-0 that delays an acquisition or the replies."""

import contextlib
import select
import socket
import socketserver
import threading
from collections.abc import Iterator
from urllib.parse import urlsplit

from harness.cluster import BINARY, Cluster
from harness.gateway_group import NBD_PORT
from harness.load import run_tool
from harness.waiting import TIMEOUT_SECONDS
from known_issues.test_guest_failover import make_relay_uri

ACQUIRE_HEADER = bytes.fromhex("25609513 0000 434a")  # The request magic, the flags and the type.
RELEASE_HEADERS = [bytes.fromhex(f"25609513 0000 {command}") for command in ("4349", "434c")]


class RelayProxy(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, gateway_host: str) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.gateway_host = gateway_host
        self.connections: list[socket.socket] = []
        self.has_received_acquisition = threading.Event()
        self.delays_release_replies = False
        self.forwards_acquisitions, self.forwards_replies = threading.Event(), threading.Event()
        self.forwards_acquisitions.set()
        self.forwards_replies.set()

    def add_relay(self, uri: str) -> str:
        """Returns the URI of a new relay that reaches the export of `uri` through this proxy."""
        proxy_uri = "nbd://%s:%d%s" % (*self.server_address, urlsplit(uri).path)
        return make_relay_uri(run_tool(BINARY, "relay", "add", "--format=qemu", input=proxy_uri))

    def drop_connections(self) -> None:
        """Discards the delayed replies, and forwards those of later connections."""
        for connection in list(self.connections):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        self.forwards_replies.set()

    def finish_request(self, request: socket.socket, _address: object) -> None:
        self.connections.append(request)
        with (contextlib.suppress(ConnectionError),
              socket.create_connection((self.gateway_host, NBD_PORT)) as gateway):
            peers = {request: gateway, gateway: request}
            for connection in peers:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                sources = list(peers) if self.forwards_replies.is_set() else [request]
                for source in select.select(sources, [], [], 0.01)[0]:
                    if source is gateway and not self.forwards_replies.is_set():
                        continue
                    if not (data := source.recv(1 << 20)):
                        return
                    if source is request and ACQUIRE_HEADER in data:
                        self.has_received_acquisition.set()
                        self.forwards_acquisitions.wait(TIMEOUT_SECONDS)
                    if self.delays_release_replies and any(map(data.startswith, RELEASE_HEADERS)):
                        self.forwards_replies.clear()
                    peers[source].sendall(data)


@contextlib.contextmanager
def run_proxy(cluster: Cluster) -> Iterator[RelayProxy]:
    with RelayProxy(cluster.get_nodes()["gateway-0"]["host"]) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
