"""A gateway group whose address is a TCP load balancer."""

import contextlib
import itertools
import select
import socket
import socketserver
import threading
from collections.abc import Iterator

from harness.cluster import Cluster
from harness.waiting import wait_until

GROUP_NAME = "group"
NBD_PORT = 10809


class LoadBalancer(socketserver.ThreadingTCPServer):
    """Passes each connection to the next of `hosts`, and closes it if that host refuses it."""

    daemon_threads = True

    def __init__(self, hosts: list[str], listen_host: str = "127.0.0.1") -> None:
        super().__init__((listen_host, 0), socketserver.BaseRequestHandler)
        self.hosts = itertools.cycle(hosts)

    def finish_request(self, request: socket.socket, _address: object) -> None:
        with contextlib.suppress(ConnectionError):
            with socket.create_connection((next(self.hosts), NBD_PORT)) as gateway:
                peers = {request: gateway, gateway: request}
                for connection in peers:
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while True:
                    for source in select.select(list(peers), [], [])[0]:
                        if not (data := source.recv(1 << 20)):
                            return
                        peers[source].sendall(data)


@contextlib.contextmanager
def run_load_balancer(cluster: Cluster, gateways: list[str],
                      listen_host: str = "127.0.0.1") -> Iterator[LoadBalancer]:
    """Yields a load balancer for `gateways`."""
    hosts = [cluster.get_nodes()[name]["host"] for name in gateways]
    with LoadBalancer(hosts, listen_host) as balancer:
        threading.Thread(target=balancer.serve_forever).start()
        try:
            yield balancer
        finally:
            balancer.shutdown()


@contextlib.contextmanager
def run_gateway_group(cluster: Cluster, listen_host: str = "127.0.0.1") -> Iterator[None]:
    """Restarts all gateways of `cluster` as members of the group GROUP_NAME."""
    names = cluster.get_node_names("gateway")
    with run_load_balancer(cluster, names, listen_host) as balancer:
        for name in names:
            cluster.set_config_value(name, "group", GROUP_NAME)
            cluster.set_config_value(name, "group_address", "%s:%d" % balancer.server_address)
        cluster.kill_nodes(*names)
        cluster.start_nodes(*names)
        cluster.run("volume", "create", "probe", "--size", "1M")
        wait_until(lambda: cluster.run("volume", "attach", "probe", "--gateway", GROUP_NAME,
                                       expected_status=None).returncode == 0, "the group exists")
        yield


def find_holder(cluster: Cluster, volume: str) -> str:
    """Returns the gateway that has opened `volume`."""
    return wait_until(lambda: cluster.run_json("volume", "info", volume)["holder"],
                      f"a gateway opens {volume}")
