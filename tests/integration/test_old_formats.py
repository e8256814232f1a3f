"""What remains of releases 0.1.0 and 0.2.0: their disks and credentials, but no running peer."""

import socket
import ssl
import struct
import subprocess

import pytest

from harness.cluster import Cluster, run_caldera
from harness.scenarios import SMALL_CLUSTER
from harness.sparse_contents import compute_digest, read_regions
from harness.stored_state import compute_digests, extract_fixture
from harness.waiting import TIMEOUT_SECONDS
from test_credentials import list_accepting_nodes
from test_disaster_recovery import wait_for_problem
from test_listeners import RPC_PORT
from test_operations import compute_crc32c
from test_stored_state import lock_addresses, read_contents, run_until_power_loss

PING_METHOD_ID = 4
REQUEST_FRAME, RESPONSE_FRAME, ERROR_FRAME, HEARTBEAT_FRAME = 1, 2, 3, 4


def send_ping(cluster, name, newest_format_version):
    """Returns the kind and the body of the reply. docs/formats/rpc.md describes the frames."""
    context = ssl.create_default_context(cafile=cluster.directory / "credentials/authority.crt")
    context.check_hostname = False
    context.load_cert_chain(cluster.directory / "credentials/client.pem")
    context.set_alpn_protocols(["caldera/2"])
    header = struct.pack("<BBHQ14xH", 1, REQUEST_FRAME, PING_METHOD_ID, 1, newest_format_version)
    address = (cluster.get_nodes()[name]["host"], RPC_PORT)
    with context.wrap_socket(socket.create_connection(address, TIMEOUT_SECONDS)) as connection:
        connection.sendall(struct.pack("<I", compute_crc32c(header)) + header)
        with connection.makefile("rb") as replies:
            while True:
                kind, body_size = struct.unpack("<5xB10xI12x", replies.read(32))
                if kind != HEARTBEAT_FRAME:
                    return kind, replies.read(body_size)


def test_every_role_refuses_peers_before_format_version_3(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    for name in ("storage-0", "metadata-0", "gateway-0", "worker-0"):
        kind, body = send_ping(cluster, name, 0)  # Release 0.2.0 sends 0.
        assert kind == ERROR_FRAME and b"install a newer release" in body, name
        assert send_ping(cluster, name, 3)[0] == RESPONSE_FRAME, name


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_forced_quorum_recovers_a_stored_state(scratch_directory, release):
    manifest = extract_fixture(release, scratch_directory)
    cluster = Cluster(scratch_directory)
    with lock_addresses(cluster):
        try:
            # The replicas are on metadata-1, metadata-2 and the replacement of metadata-0.
            cluster.start_nodes(*set(cluster.get_node_names()) - {"metadata-0", "metadata-1"})
            wait_for_problem(cluster, "caldera metadata force-quorum")

            cluster.run("metadata", "force-quorum", "--yes")

            assert compute_digests(read_contents(cluster)) == manifest["digests"]
        finally:
            cluster.stop_all()


def issue_credentials_without_role(directory, name):
    """Replaces NAME.pem with a key and a certificate like those of release 0.1.0."""
    authority_path = directory / "authority.pem"
    result = subprocess.run(
        ["openssl", "req", "-config", "/dev/null", "-newkey", "ec", "-pkeyopt",
         "ec_paramgen_curve:P-256", "-noenc", "-keyout", "-", "-subj", f"/CN={name}",
         "-addext", "basicConstraints=critical,CA:FALSE", "-CA", authority_path],
        capture_output=True, text=True, check=True)
    (directory / f"{name}.pem").write_text(result.stdout
                                           + (directory / "authority.crt").read_text())


def test_credentials_without_a_role_work_until_they_are_revoked(scratch_directory):
    manifest = extract_fixture("0.1.0", scratch_directory)
    cluster, directory = Cluster(scratch_directory), scratch_directory / "credentials"
    names = ["client", *cluster.get_node_names()]
    revoke = ("credentials", "revoke", "--without-role", "--yes")
    for name in names:
        issue_credentials_without_role(directory, name)

    with run_until_power_loss(cluster):
        roles = [entry["role"] for entry in cluster.run_json("credentials", "list")]
        assert roles.count("none") >= len(cluster.get_node_names())
        assert "its own credentials" in cluster.run(*revoke, expected_status=1).stderr
        for name in names:
            (directory / f"{name}.pem").rename(directory / f"{name}.old")
        run_caldera("credentials", "create", *names, "--dir", directory)
        assert "running nodes" in cluster.run(*revoke, expected_status=1).stderr

    with run_until_power_loss(cluster):
        assert "finalize-upgrade" in cluster.run(*revoke, expected_status=1).stderr
        cluster.run("cluster", "finalize-upgrade", "--yes")
        old_path = directory / "gateway-0.old"
        assert list_accepting_nodes(cluster, old_path) == cluster.get_node_names()

        cluster.run(*revoke)

        assert not list_accepting_nodes(cluster, old_path)
        for name, uri in manifest["uris"].items():
            assert compute_digest(read_regions(uri)) == manifest["digests"][name]
