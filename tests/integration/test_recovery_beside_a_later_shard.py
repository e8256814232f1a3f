"""A recovery of the cluster group from a backup that predates a shard."""

import contextlib
import socket
import time
import tomllib

from harness.client import Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, restart_on_blank_disks
from harness.waiting import wait_until
from test_listeners import RPC_PORT
from test_second_recovery import SHARD_NAMES, run_shard_nodes


def test_running_shard_is_found_without_a_cluster_group(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    backup_path = cluster.directory / "metadata.backup"
    command = ["metadata", "force-quorum", "--backup", backup_path]
    cluster.run("volume", "create", "first", "--size", MIB)
    cluster.run("metadata", "backup", backup_path)
    with run_shard_nodes(cluster):
        wait_until(lambda: len(cluster.run_json("metadata", "list")) == 6, "the nodes register")
        cluster.run("metadata", "add-shards", "--total", 2, "--wait")
        cluster.run("volume", "create", "vm", "--size", MIB, "--for-gateway", "gateway-1")
        uri = cluster.attach("vm")
        Client(uri).write(0, b"later")
        cluster.kill_nodes("metadata-2")
        (cluster.directory / "metadata-2/disk").unlink()
        restart_on_blank_disks(cluster, "metadata-0", "metadata-1")

        plan = cluster.run_json(*command, "--yes")

        assert [group["id"] for group in plan["groups"]] == [0, 1]
        assert Client(uri).read(0, 5) == b"later"


@contextlib.contextmanager
def run_unlocated_shard(cluster, backup_path):
    """Shard 2 is newer than the backup, and its nodes know only the dead metadata-2."""
    cluster.run("volume", "create", "first", "--size", MIB)
    cluster.run("metadata", "backup", backup_path)
    with run_shard_nodes(cluster):
        wait_until(lambda: len(cluster.run_json("metadata", "list")) == 6, "the nodes register")
        cluster.run("metadata", "add-shards", "--total", 2, "--wait")
        cluster.run("volume", "create", "vm", "--size", MIB, "--for-gateway", "gateway-1")
        Client(cluster.attach("vm")).write(0, b"later")
        time.sleep(2)  # The storage nodes learn the position of the new shard.
        cluster.kill_nodes("metadata-0", "metadata-1", "metadata-2")
    for name in SHARD_NAMES:
        (cluster.directory / f"{name}.addresses.json").unlink()
    for index in (0, 1):
        (cluster.directory / f"metadata-{index}/disk").unlink()
    cluster.start_nodes("metadata-0", "metadata-1")
    with run_shard_nodes(cluster):
        yield


def test_shard_that_knows_only_a_dead_node_is_not_emptied(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    backup_path = cluster.directory / "metadata.backup"
    with run_unlocated_shard(cluster, backup_path):
        refusal = cluster.run("metadata", "force-quorum", "--backup", backup_path, "--yes",
                              expected_status=1)

    assert "no node says where shard 2 is" in refusal.stderr


def is_rpc_port_open(host: str) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex((host, RPC_PORT)) == 0


def test_restarted_storage_nodes_report_a_later_shard_without_a_cluster_group(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    backup_path = cluster.directory / "metadata.backup"
    storage_names = cluster.get_node_names("storage")
    with run_unlocated_shard(cluster, backup_path):
        cluster.kill_nodes(*storage_names)
        cluster.start_nodes(*storage_names)
        hosts = [cluster.get_nodes()[name]["host"] for name in storage_names]
        wait_until(lambda: all(map(is_rpc_port_open, hosts)), "the storage nodes listen")

        refusal = cluster.run("metadata", "force-quorum", "--backup", backup_path, "--dry-run",
                              expected_status=1)

    assert "no node says where shard 2 is" in refusal.stderr


def test_recovery_finishes_if_only_the_client_lists_a_shard(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    backup_path = cluster.directory / "metadata.backup"
    client_path = cluster.directory / "client.toml"
    with run_unlocated_shard(cluster, backup_path):
        address = tomllib.loads((cluster.directory / "metadata-3.toml").read_text())["address"]
        client_path.write_text(client_path.read_text().replace(
            "metadata_addresses = [", f'metadata_addresses = ["{address}", '))

        result = cluster.run("metadata", "force-quorum", "--backup", backup_path, "--yes")

        assert Client(cluster.attach("vm")).read(0, 5) == b"later"
    assert "Shard 1 returns to the backup" in result.stderr
    assert "ALL ITS VOLUMES ARE LOST" not in result.stderr
