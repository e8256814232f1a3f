"""The roles and the revocation of credentials."""

import json
import tomllib
from pathlib import Path

import pytest

from harness.api import ApiClient
from harness.client import Client
from harness.cluster import Cluster, run_caldera
from harness.firewall import CAN_PARTITION, drop_packets
from harness.load import create_populated_volume
from harness.scenarios import SMALL_CLUSTER, restart_on_blank_disks
from harness.waiting import wait_until
from test_listeners import RPC_PORT, is_tls_client_accepted


def get_refusal(cluster: Cluster, credentials: Path, command: str) -> str:
    """Returns the error of `command`, which must not wait for its timeout."""
    addresses = tomllib.loads((cluster.directory / "client.toml").read_text())["metadata_addresses"]
    config = cluster.directory / "refused.toml"
    config.write_text(f'credentials = "{credentials}"\n'
                      f'metadata_addresses = {json.dumps(addresses)}')
    return run_caldera("--config", config, "--timeout", 3600, *command.split(),
                       expected_status=1).stderr


def list_accepting_nodes(cluster: Cluster, credentials: Path) -> list[str]:
    return [name for name, node in cluster.get_nodes().items()
            if node["pid"] and is_tls_client_accepted((node["host"], RPC_PORT), credentials)]


def test_refused_client_learns_the_cause(cluster: Cluster, scratch_directory: Path) -> None:
    directory = cluster.directory / "credentials"
    run_caldera("credentials", "create", "admin", "--dir", scratch_directory)
    run_caldera("credentials", "create", "laptop", "--role=admin", "--dir", directory)
    for refused, status in ((directory / "client.pem", 1), (directory / "gateway-0.pem", 1),
                            (directory / "authority.pem", 2), (scratch_directory / "admin.pem", 2),
                            ("laptop", 2)):
        cluster.run("credentials", "revoke", refused, "--yes", expected_status=status)
    cluster.run("credentials", "revoke", directory / "laptop.pem", "--yes")

    for credentials, cause in ((scratch_directory / "admin.pem", "another cluster"),
                               (directory / "laptop.pem", "revoked"),
                               (directory / "gateway-0.pem", "role gateway")):
        for command in ("status", "volume create vm --size 1G", "node wait storage-0"):
            message = get_refusal(cluster, credentials, command)
            assert cause in message and "caldera credentials create" in message
    assert cluster.run_json("volume", "list") == []


@pytest.mark.sanitized
@pytest.mark.threaded
def test_credentials_are_replaced_without_stopping_the_cluster(cluster: Cluster) -> None:
    directory = cluster.directory / "credentials"
    volume = create_populated_volume(cluster)
    listed = {entry["name"]: entry for entry in cluster.run_json("credentials", "list")}
    assert {name: entry["role"] for name, entry in listed.items()} == {
        name: node["role"] for name, node in cluster.get_nodes().items()}
    names = ["gateway-1", "metadata-0", "storage-0"]
    leaked = [(directory / f"{name}.pem").rename(directory / f"{name}.old") for name in names]
    assert list_accepting_nodes(cluster, leaked[0]) == cluster.get_node_names()

    api, route = ApiClient(cluster), "/v1/credentials/revoke"
    in_use = {"serial_numbers": [listed["gateway-1"]["serial_number"]]}
    for body, status in (({}, 400), ({"serial_numbers": ["gateway-1"]}, 400), (in_use, 409)):
        assert api.send_request("POST", route, json.dumps(body)).status == status
    api.call("POST", route, force=True, **in_use)
    cluster.run("credentials", "revoke", leaked[1], listed["storage-0"]["serial_number"],
                "--force", "--yes")

    for path in leaked:
        assert set(list_accepting_nodes(cluster, path)) <= set(names)
    wait_until(lambda: {node["name"] for node in cluster.run_json("node", "list")
                        if not node["up"]} == set(names), "the revoked nodes are down")
    volume.modify(50)
    run_caldera("credentials", "create", *names, "--dir", directory)
    cluster.kill_nodes(*set(names) - set(cluster.get_stopped_node_names()))
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()

    cluster.kill_nodes(*cluster.get_node_names())
    # Without a quorum, they have only their disks.
    cluster.start_nodes("storage-1", "metadata-1", "gateway-0", "worker-0")
    assert not list_accepting_nodes(cluster, leaked[0])
    cluster.start_all()
    wait_until(lambda: not any(list_accepting_nodes(cluster, path) for path in leaked),
               "every node refuses the revoked credentials")
    volume.verify()


def test_revocation_needs_force_while_a_node_does_not_answer(cluster: Cluster) -> None:
    client = Client(cluster.create_attached_volume("vm", "1M", "--gateway", "gateway-0"))
    cluster.pause_nodes("gateway-0")

    refusal = cluster.run("credentials", "revoke", cluster.directory / "credentials/gateway-0.pem",
                          "--yes", expected_status=1)

    assert "gateway-0" in refusal.stderr and "--force" in refusal.stderr
    cluster.resume_nodes("gateway-0")
    client.write(0, b"the credential is still valid")


def test_restore_keeps_a_later_revocation(start_cluster) -> None:
    cluster = start_cluster(**SMALL_CLUSTER)
    directory, backup = cluster.directory / "credentials", cluster.directory / "metadata.backup"
    cluster.run("metadata", "backup", backup)
    cluster.run("credentials", "create", "leaked", "--role=admin", "--dir", directory)
    cluster.run("credentials", "revoke", directory / "leaked.pem", "--force", "--yes")
    restart_on_blank_disks(cluster, *cluster.get_node_names("metadata"))

    cluster.run("metadata", "restore", backup, "--yes")

    wait_until(lambda: not list_accepting_nodes(cluster, directory / "leaked.pem"),
               "every node refuses the credential")


def test_revoked_credential_cannot_recover_through_blank_nodes(start_cluster) -> None:
    cluster = start_cluster(**SMALL_CLUSTER)
    directory, backup = cluster.directory / "credentials", cluster.directory / "metadata.backup"
    cluster.run("metadata", "backup", backup)
    cluster.run("credentials", "create", "former", "--role=admin", "--dir", directory)
    cluster.run("credentials", "revoke", directory / "former.pem", "--force", "--yes")
    wait_until(lambda: not list_accepting_nodes(cluster, directory / "former.pem"),
               "every node refuses the credential")
    cluster.kill_nodes("metadata-2")
    restart_on_blank_disks(cluster, "metadata-0", "metadata-1")
    cluster.start_nodes("metadata-2")

    assert "have been revoked" in get_refusal(
        cluster, directory / "former.pem", f"metadata force-quorum --backup {backup} --dry-run")


def test_name_without_a_role_gets_no_credentials(scratch_directory: Path) -> None:
    result = run_caldera("credentials", "create", "gateway-0", "hv7", "--dir", scratch_directory,
                         expected_status=2)
    assert "--role" in result.stderr and not any(scratch_directory.iterdir())


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
def test_restarted_metadata_node_refuses_a_revoked_credential(start_cluster) -> None:
    cluster = start_cluster(**SMALL_CLUSTER | {"metadata_nodes": 8})
    directory = cluster.directory / "credentials"
    cluster.run("credentials", "create", "leaked", "--role=admin", "--dir", directory)
    cluster.run("credentials", "revoke", directory / "leaked.pem", "--force", "--yes")
    with drop_packets(cluster, ["metadata-7"], cluster.get_node_names("metadata")[:7]):
        cluster.kill_nodes("metadata-7")
        cluster.start_nodes("metadata-7")

        assert not list_accepting_nodes(cluster, directory / "leaked.pem")
