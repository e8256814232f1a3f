"""Every listening socket of a local cluster refuses clients without valid credentials."""

import contextlib
import socket
import ssl
import struct
from pathlib import Path

import nbd
import pytest

from harness.api import API_PORT, ApiClient
from harness.client import Client
from harness.cluster import Cluster, run_caldera
from harness.gateway_group import NBD_PORT
from harness.waiting import TIMEOUT_SECONDS

RPC_PORT = 7400
TCP_STATE_LISTEN = "0A"


def list_listeners(pid: int) -> set[tuple[str, int]]:
    """Returns the TCP addresses on which the process `pid` listens."""
    links = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            links.add(str(path.readlink()))
    addresses = set()
    for table in Path(f"/proc/{pid}/net").glob("tcp*"):
        for fields in map(str.split, table.read_text().splitlines()[1:]):
            if fields[3] == TCP_STATE_LISTEN and f"socket:[{fields[9]}]" in links:
                host, port = (int(part, 16) for part in fields[1].split(":"))
                addresses.add((socket.inet_ntoa(struct.pack("=I", host)), port))
    return addresses


def is_tls_client_accepted(address: tuple[str, int], credentials: Path | None) -> bool:
    """An RPC server answers the first byte of an accepted client with a heartbeat."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if credentials:
        context.load_cert_chain(credentials)
    with socket.create_connection(address, TIMEOUT_SECONDS) as transport:
        try:
            with context.wrap_socket(transport) as connection:
                connection.sendall(b"\0")
                return connection.recv(1) != b""
        except (ssl.SSLError, ConnectionError):
            return False


def check_rpc_listener(address: tuple[str, int], own: Path, foreign: Path) -> None:
    assert is_tls_client_accepted(address, own)
    assert not is_tls_client_accepted(address, foreign)
    assert not is_tls_client_accepted(address, None)


def check_api_listener(api: ApiClient, foreign_token: str) -> None:
    for path, operations in api.call("GET", "/v1/openapi.json")["paths"].items():
        for method in operations:
            for headers in ({}, {"Authorization": f"Bearer {foreign_token}"}):
                assert api.send_request(method.upper(), path, headers=headers).status == 401


def check_nbd_listener(address: tuple[str, int], export_name: str) -> None:
    server = "nbd://%s:%d" % address
    assert Client(f"{server}/{export_name}").size
    for name in ("", "vm", export_name[:-1] + "01"[export_name[-1] == "0"]):
        with pytest.raises(nbd.Error):
            Client(f"{server}/{name}")


@pytest.mark.sanitized
def test_every_listener_needs_credentials(cluster: Cluster, scratch_directory: Path) -> None:
    run_caldera("credentials", "create", "--dir", scratch_directory, "--role=admin", "foreign")
    cluster.run("volume", "create", "vm", "--size", "1M")
    extra_ports = {"metadata": {API_PORT}, "gateway": {NBD_PORT}}
    for name, node in cluster.get_nodes().items():
        host, ports = node["host"], extra_ports.get(node["role"], set())
        assert list_listeners(node["pid"]) == {(host, port) for port in ports | {RPC_PORT}}
        check_rpc_listener((host, RPC_PORT), cluster.directory / "credentials/client.pem",
                           scratch_directory / "foreign.pem")
        if API_PORT in ports:
            check_api_listener(ApiClient(cluster, node_name=name),
                               (scratch_directory / "admin.token").read_text().strip())
        if NBD_PORT in ports:
            uri = cluster.attach("vm", "--force", "--gateway", name)
            check_nbd_listener((host, NBD_PORT), uri.rpartition("/")[2])
