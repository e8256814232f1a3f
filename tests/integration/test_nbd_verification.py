"""Relays and forwarding gateways send an export name only to a verified gateway."""

import contextlib
import os
import socket
import ssl
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from harness.client import Client
from harness.cluster import BINARY, MIB, Cluster
from harness.gateway_group import NBD_PORT, run_gateway_group
from harness.load import run_tool
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes
from harness.waiting import TIMEOUT_SECONDS, wait_until
from test_transfer_endings import start_command

OPTION_STARTTLS, OPTION_GO, REPLY_ACK = 5, 7, 1
OPTION_REPLY_MAGIC = 0x3E889045565A9


def receive_tls_option(listener: socket.socket, credentials_path: Path) -> bytes:
    """Returns the first option after STARTTLS, which is empty if the client refuses TLS."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(credentials_path)
    listener.settimeout(TIMEOUT_SECONDS)
    with listener.accept()[0] as transport:
        transport.sendall(b"NBDMAGICIHAVEOPT\0\3")
        assert transport.recv(20, socket.MSG_WAITALL)[12:16] == OPTION_STARTTLS.to_bytes(4)
        transport.sendall(struct.pack(">QIII", OPTION_REPLY_MAGIC, OPTION_STARTTLS, REPLY_ACK, 0))
        with contextlib.suppress(ssl.SSLError, ConnectionError):
            with context.wrap_socket(transport, server_side=True) as connection:
                return connection.recv(4096)
    return b""


@pytest.mark.parametrize("role, certificate_host, uri_host, is_accepted", [
    ("gateway", "127.0.0.1", "127.0.0.1", True),
    ("gateway", "localhost", "localhost", True),
    ("admin", "127.0.0.1", "127.0.0.1", True),
    ("gateway", "127.0.0.2", "127.0.0.1", False),
    ("gateway", "other.example", "localhost", False),
    ("gateway", None, "127.0.0.1", False),
    ("storage", "127.0.0.1", "127.0.0.1", False),
    ("worker", "127.0.0.1", "127.0.0.1", False)])
def test_relay_verifies_host_and_role(scratch_directory: Path, role: str,
                                      certificate_host: str | None, uri_host: str,
                                      is_accepted: bool) -> None:
    run_tool(BINARY, "credentials", "create", "server", "--dir", scratch_directory, "--role", role,
             *(["--hosts", certificate_host] if certificate_host else []))
    secret = os.urandom(16).hex()
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        # `relay add` queries the flags of the export, on a connection of its own.
        query = executor.submit(receive_tls_option, listener, scratch_directory / "server.pem")
        arguments = run_tool(BINARY, "relay", "add", "--format=qemu", "--authority",
                             scratch_directory / "authority.crt",
                             input=f"nbds://{uri_host}:{listener.getsockname()[1]}/1-1-{secret}")
        assert (secret.encode() in query.result()) == is_accepted
        with subprocess.Popen(["qemu-img", "info", "--image-opts", arguments.split()[1]]) as guest:
            try:
                option = receive_tls_option(listener, scratch_directory / "server.pem")
            finally:
                guest.kill()
    assert (secret.encode() in option) == is_accepted


def create_revoked_gateway_credentials(cluster: Cluster) -> Path:
    """Enables TLS at gateway-0, and returns a revoked certificate for its host."""
    reconfigure_nodes(cluster, "gateway-0", nbd_tls="required")
    directory = cluster.directory / "credentials"
    cluster.run("credentials", "create", "leaked", "--role=gateway", "--dir", directory,
                "--hosts", cluster.get_nodes()["gateway-0"]["host"])
    cluster.run("credentials", "revoke", directory / "leaked.pem", "--force", "--yes")
    return directory / "leaked.pem"


def replace_gateway(cluster: Cluster) -> socket.socket:
    """Kills gateway-0, and returns a listener at its address."""
    address = (cluster.get_nodes()["gateway-0"]["host"], NBD_PORT)
    cluster.kill_nodes("gateway-0")

    def try_listen() -> socket.socket | None:
        with contextlib.suppress(OSError):
            return socket.create_server(address)
        return None

    return wait_until(try_listen, "the gateway has released its port")


def test_import_refuses_a_revoked_certificate(start_cluster) -> None:
    cluster: Cluster = start_cluster(**SMALL_CLUSTER)
    credentials_path = create_revoked_gateway_credentials(cluster)
    with start_command(cluster, "volume", "import", "-", "vm", "--size", 32 * MIB,
                       stdin=subprocess.PIPE) as process, ThreadPoolExecutor() as executor:
        process.stdin.write(bytes(16 * MIB))  # The import has connected once it has read these.
        with replace_gateway(cluster) as listener:
            executor.submit(process.communicate, b"x" * 16 * MIB)
            try:
                assert receive_tls_option(listener, credentials_path) == b""
            finally:
                process.kill()


@pytest.mark.parametrize("is_group", [False, True])
def test_handshake_for_an_empty_shard_ends_with_its_client(start_cluster, is_group: bool) -> None:
    cluster: Cluster = start_cluster(shards=2)
    with run_gateway_group(cluster) if is_group else contextlib.nullcontext():
        uri = cluster.create_attached_volume("vm", "1M", "--gateway", "gateway-0")
        empty_shard = 3 - cluster.run_json("volume", "info", "vm")["shard"]
        name = f"{empty_shard}-1-{os.urandom(16).hex()}".encode()
        with socket.create_connection((urlsplit(uri).hostname, NBD_PORT), 30) as connection:
            connection.sendall(struct.pack(">I8sIII", 1, b"IHAVEOPT", OPTION_GO, len(name) + 6,
                                           len(name)) + name + bytes(2) + b"IHAVE")
            connection.shutdown(socket.SHUT_WR)
            assert connection.makefile("rb").read() == b"NBDMAGICIHAVEOPT\0\3"
        Client(uri).write(0, b"data")
