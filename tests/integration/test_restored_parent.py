"""Clones in a working shard, after the shard of their parent has returned to a backup."""

import contextlib
import time

import pytest

from harness.client import Client
from harness.cluster import MIB, TIB
from harness.metadata_node import run_extra_metadata_node
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import TIMEOUT_SECONDS, wait_until

SHARD_NAMES = [f"metadata-{index}" for index in (3, 4, 5)]
FAR_OFFSET = 1000 * TIB  # In a range that the gateway has not loaded before the recovery.


@pytest.mark.parametrize("targets", [["first", "second"], ["vm@image"]], ids="+".join)
def test_guest_of_a_working_shard_continues(start_cluster, targets):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    backup_path = cluster.directory / "metadata.backup"

    @contextlib.contextmanager
    def run_shard_nodes():
        with contextlib.ExitStack() as stack:
            processes = [stack.enter_context(run_extra_metadata_node(cluster, name, index))
                         for index, name in enumerate(SHARD_NAMES)]
            yield
            for process in processes:
                process.kill()

    with run_shard_nodes():
        wait_until(lambda: len(cluster.run_json("metadata", "list")) == 6, "the nodes register")
        cluster.run("metadata", "add-shards", "--total", 2, "--wait")
        cluster.run("volume", "create", "base", "--size", 1024 * TIB, "--for-gateway", "gateway-1")
        base = Client(cluster.attach("base", "--gateway", "gateway-1"))
        for offset in (0, FAR_OFFSET):
            base.write(offset, b"b" * MIB)
        cluster.run("snapshot", "create", "base@image")
        cluster.run("volume", "clone", "base@image", "vm", "--for-gateway", "gateway-0")
        cluster.run("snapshot", "create", "vm@image")
        cluster.run("volume", "clone", "vm@image", "first", "second", "--for-gateway", "gateway-0")
        cluster.run("metadata", "backup", backup_path)
        base.write(MIB, b"c" * MIB)
        cluster.run("volume", "detach", "base", "--force")
        time.sleep(6)  # A worker destages the tail.
        clients = [Client(cluster.attach(name, "--gateway", "gateway-0")) for name in targets]
        for client in clients:
            assert client.read(0, MIB) == b"b" * MIB
    for name in SHARD_NAMES:
        (cluster.directory / name / "disk").unlink()
    with run_shard_nodes():
        wait_until(lambda: cluster.run("metadata", "force-quorum", "--yes", "--backup", backup_path,
                                       expected_status=None).returncode == 0, "it recovers")
        outcomes = []
        for client in clients:
            cookie, data = client.begin_read(FAR_OFFSET, MIB)
            outcomes.append((get_outcome(client, cookie, TIMEOUT_SECONDS), bytes(data[:2])))
        assert set(outcomes) == {("ok", b"bb")}
