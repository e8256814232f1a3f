"""A shard's own disks return after its recovery from a backup, and before `resume-reclamation`."""

import contextlib

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.metadata_node import run_extra_metadata_node
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import wait_until

SHARD_NAMES = [f"metadata-{index}" for index in (3, 4, 5)]
# `--for-gateway` selects the shard.
WORKING, LOST = "gateway-0", "gateway-1"


@contextlib.contextmanager
def run_shard_nodes(cluster):
    def count_starts():
        return sum(log.count("metadata node started") for log in cluster.read_logs().values())

    expected_count = count_starts() + len(SHARD_NAMES)
    with contextlib.ExitStack() as stack:
        processes = [stack.enter_context(run_extra_metadata_node(cluster, name, index))
                     for index, name in enumerate(SHARD_NAMES)]
        wait_until(lambda: count_starts() == expected_count, "the nodes listen")
        yield
        for process in processes:
            process.kill()


@pytest.mark.parametrize("base_shard, clone_shard", [
    pytest.param(LOST, WORKING, id="lost_parent"),
    pytest.param(WORKING, LOST, id="lost_clone")])
def test_returned_disks_restore_a_clone(start_cluster, base_shard, clone_shard):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    backup_path = cluster.directory / "metadata.backup"
    directories = [cluster.directory / name for name in SHARD_NAMES]
    with run_shard_nodes(cluster):
        wait_until(lambda: len(cluster.run_json("metadata", "list")) == 6, "the nodes register")
        cluster.run("metadata", "add-shards", "--total", 2, "--wait")
        cluster.run("volume", "create", "base", "--size", MIB, "--for-gateway", base_shard)
        cluster.run("metadata", "backup", backup_path)
        base = Client(cluster.attach("base"))
        base.write(0, b"b" * MIB)
        cluster.run("snapshot", "create", "base@image")
        cluster.run("volume", "clone", "base@image", "vm", "--for-gateway", clone_shard)
        if base_shard == WORKING:
            cluster.run("volume", "detach", "base", "--force")
            cluster.run("volume", "delete", "base", "--yes")
    for directory in directories:
        (directory / "disk").rename(directory / "original")
    with run_shard_nodes(cluster):
        cluster.run("metadata", "force-quorum", "--yes", "--backup", backup_path)
    for directory in directories:
        (directory / "original").replace(directory / "disk")

    with run_shard_nodes(cluster):
        cluster.run("metadata", "force-quorum", "--yes")
        client = Client(cluster.attach("vm"))
        cookie, data = client.begin_read(0, MIB)
        outcome = get_outcome(client, cookie, 30)
        assert outcome == "ok", f"the read of the clone ends with {outcome}"
        assert data == b"b" * MIB


def test_returned_nodes_restore_a_volume(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    backup_path = cluster.directory / "metadata.backup"
    with run_shard_nodes(cluster):
        wait_until(lambda: len(cluster.run_json("metadata", "list")) == 6, "the nodes register")
        cluster.run("metadata", "add-shards", "--total", 2, "--wait")
        cluster.run("volume", "create", "vm", "--size", MIB, "--for-gateway", LOST)
        cluster.run("metadata", "backup", backup_path)
        Client(cluster.attach("vm")).write(0, b"b" * MIB)
    cluster.run("metadata", "force-quorum", "--yes", "--backup", backup_path)

    with run_shard_nodes(cluster):
        output = cluster.run("metadata", "force-quorum", "--yes").stdout
        data = Client(cluster.attach("vm")).read(0, MIB)
        assert data == b"b" * MIB, f"the volume holds {data[:8]} after: {output}"
