"""NBD over TLS, with standard clients."""

import json
import shlex
import shutil
import socket
import ssl
import struct
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import nbd
import pytest

from harness.client import assert_same_data, generate_data
from harness.cluster import BINARY, MIB, Cluster
from harness.disconnect import assert_disconnect_answers_reads
from harness.gateway_group import GROUP_NAME, run_gateway_group
from harness.load import run_bench, run_tool
from harness.waiting import wait_until

VOLUME_SIZE = 8 * MIB
OPTION_EXPORT_NAME, OPTION_STARTTLS, REPLY_ACK = 1, 5, 1
REQUEST, REQUEST_MAGIC = struct.Struct(">I2xHQQI"), 0x25609513
COMMAND_READ, COMMAND_DISC = 0, 2


@pytest.fixture
def certificates(cluster: Cluster, scratch_directory: Path) -> Path:
    """Makes the gateways require TLS, and returns the directory that clients need."""
    names = cluster.get_node_names("gateway")
    for name in names:
        cluster.set_config_value(name, "nbd_tls", "required")
    cluster.kill_nodes(*names)
    cluster.start_nodes(*names)
    cluster.run("volume", "create", "vm", "--size", VOLUME_SIZE)
    for name in names:
        wait_until(lambda: cluster.attach("vm", "--force", "--gateway", name).startswith("nbds:"),
                   f"{name} has registered its setting")
    shutil.copy(cluster.directory / "credentials/authority.crt", scratch_directory / "ca-cert.pem")
    return scratch_directory


def get_qemu_options(uri: str, certificates: Path) -> list[str]:
    """Returns the credentials object and the image options. QEMU does not parse nbds:// URIs."""
    parts = urlsplit(uri)
    return [f"--object=tls-creds-x509,id=tls,endpoint=client,dir={certificates}",
            f"driver=nbd,server.type=inet,server.host={parts.hostname},server.port={parts.port},"
            f"export={parts.path[1:]},tls-creds=tls"]


def assert_tools_copy_data(write_uri: str, read_uri: str, certificates: Path) -> None:
    data = generate_data(VOLUME_SIZE, write_uri)
    source, copy = certificates / "source.raw", certificates / "copy.raw"
    source.write_bytes(data)
    credentials, image = get_qemu_options(write_uri, certificates)
    run_tool("qemu-img", "convert", credentials, "-n", "-f", "raw", "--target-image-opts", source,
             image)
    run_tool("nbdcopy", f"{read_uri}?tls-certificates={certificates}", copy)
    assert_same_data(copy.read_bytes(), data)


@pytest.mark.sanitized
@pytest.mark.threaded
def test_clients_use_tls(cluster: Cluster, certificates: Path) -> None:
    uri = cluster.attach("vm")
    info = json.loads(run_tool("nbdinfo", "--json", f"{uri}?tls-certificates={certificates}"))
    assert (info["TLS"], info["exports"][0]["export-size"]) == (True, VOLUME_SIZE)
    assert_tools_copy_data(uri, uri, certificates)

    cluster.run("volume", "import", certificates / "source.raw", "imported")
    cluster.run("volume", "export", "imported", certificates / "exported.raw")
    assert_same_data((certificates / "exported.raw").read_bytes(),
                     (certificates / "source.raw").read_bytes())
    run_bench([uri], "--config", cluster.directory / "client.toml", "--writes=0.5", "--duration=1")

    cluster.run("snapshot", "create", "vm@nightly")
    cluster.run("volume", "export", "vm@nightly", certificates / "nightly.raw")
    cluster.run("backup", "create", "vm@nightly", certificates / "backup")
    cluster.run("backup", "restore", certificates / "backup", "restored")

    # The second relay is that of a hypervisor without credentials.
    command = [BINARY, "relay", "add", "--format=qemu"]
    assert subprocess.run(command, input=uri, text=True).returncode == 2
    for arguments in (cluster.attach("restored", "--format=qemu"),
                      run_tool(*command, "--authority", certificates / "ca-cert.pem", input=uri)):
        run_tool("qemu-img", "compare", "--image-opts", shlex.split(arguments)[1],
                 f"driver=file,filename={certificates / 'nightly.raw'}")


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_strict_client_completes_a_session(cluster: Cluster, certificates: Path,
                                           version: ssl.TLSVersion) -> None:
    """The client checks the certificates against RFC 5280, and requires a close_notify alert."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(certificates / "ca-cert.pem")
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    context.minimum_version = context.maximum_version = version
    parts = urlsplit(cluster.attach("vm"))
    export_name = parts.path[1:].encode()
    read_count = 66_000  # Above the number of records after which TLS 1.3 updates its key.
    with socket.create_connection((parts.hostname, parts.port)) as transport:
        transport.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", OPTION_STARTTLS, 0))
        assert transport.makefile("rb").read(38).endswith(struct.pack(">II", REPLY_ACK, 0))
        with context.wrap_socket(transport, server_hostname=parts.hostname,
                                 suppress_ragged_eofs=False) as connection:
            replies = connection.makefile("rb")
            connection.sendall(struct.pack(">8sII", b"IHAVEOPT", OPTION_EXPORT_NAME,
                                           len(export_name)) + export_name)
            assert replies.read(10).startswith(struct.pack(">Q", VOLUME_SIZE))
            for cookie in range(read_count):
                connection.sendall(REQUEST.pack(REQUEST_MAGIC, COMMAND_READ, cookie, 0, 1))
                assert replies.read(17).endswith(struct.pack(">IQx", 0, cookie))
            connection.sendall(REQUEST.pack(REQUEST_MAGIC, COMMAND_DISC, 0, 0, 0))
            assert replies.read() == b""


def test_plaintext_and_wrong_secret_are_refused(cluster: Cluster, certificates: Path) -> None:
    uri = cluster.attach("vm")
    for handshake_flags in (nbd.HANDSHAKE_FLAG_MASK, 0):  # GO, and EXPORT_NAME.
        handle = nbd.NBD()
        handle.set_handshake_flags(handshake_flags)
        with pytest.raises(nbd.Error):
            handle.connect_uri(uri.replace("nbds:", "nbd:"))
    wrong_uri = uri[:-1] + "01"[uri[-1] == "0"]
    assert subprocess.run(["nbdinfo", "--size", f"{wrong_uri}?tls-certificates={certificates}"],
                          capture_output=True).returncode == 1


@pytest.mark.sanitized
@pytest.mark.threaded
def test_group_forwards_tls(cluster: Cluster, certificates: Path) -> None:
    with run_gateway_group(cluster):
        parts = urlsplit(cluster.attach("vm", "--force", "--gateway", GROUP_NAME))
        assert parts.scheme == "nbds"
        first, second = (f"nbds://{cluster.get_nodes()[name]['host']}:10809{parts.path}"
                         for name in cluster.get_node_names("gateway"))
        assert_tools_copy_data(first, second, certificates)
        assert_tools_copy_data(second, first, certificates)
        for uri in (first, second):
            assert_disconnect_answers_reads(f"{uri}?tls-certificates={certificates}")
    assert "NBD connection forwarded" in cluster.read_logs()["gateway-1"]


@pytest.mark.parametrize("key", ["nbd_address", "group_address"])
def test_gateway_needs_a_certificate_for_its_hosts(cluster: Cluster, key: str) -> None:
    cluster.kill_nodes("gateway-0")
    settings = {"nbd_tls": "required", "group": GROUP_NAME,
                "group_address": cluster.get_nodes()["gateway-0"]["host"] + ":10810"}
    for name, value in (settings | {key: "127.0.0.77:10877"}).items():
        cluster.set_config_value("gateway-0", name, value)

    result = subprocess.run(
        [BINARY, "run", "gateway", "--config", cluster.directory / "config/gateway-0.toml"],
        capture_output=True, text=True, timeout=60)
    assert result.returncode != 0 and "does not name the host 127.0.0.77" in result.stderr
