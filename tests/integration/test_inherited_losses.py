"""The steps that clear a loss, for volumes that inherit it."""

import contextlib
import signal

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.metadata_node import run_extra_metadata_node
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_damaged_rows import FRAGMENT_SIZE, create_filled_volume, flip_bits


@pytest.mark.parametrize("child", ["clone", "rollback"])
def test_documented_steps_clear_a_loss_in_a_parent(start_cluster, child):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    volume = create_filled_volume(cluster)
    cluster.run("volume", "detach", "vm", "--force")
    cluster.run("snapshot", "create", "vm@base")
    cluster.run(*{"clone": ["volume", "clone", "vm@base", "clone"],
                  "rollback": ["snapshot", "rollback", "vm@base", "--yes"]}[child])
    offsets = [index * FRAGMENT_SIZE for index in range(4)]
    flip_bits(cluster, volume, offsets)
    assert cluster.run_json("check", "--deep", expected_status=1)["unreadable_disks"]
    wait_until(lambda: "Data is lost" in str(cluster.get_status()), "status reports the loss")

    for entry in cluster.run_json("volume", "list"):
        client = Client(cluster.attach(entry["name"]))
        for offset in offsets:
            client.write(offset, b"n" * BLOCK_SIZE)
    cluster.run("snapshot", "delete", "vm@base", "--yes")

    cluster.wait_until_healthy()


def test_overwriting_a_clone_clears_the_loss_of_its_parent(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    backup_path = cluster.directory / "metadata.backup"
    names = [f"metadata-{index}" for index in (3, 4, 5)]

    @contextlib.contextmanager
    def run_shard_nodes():
        with contextlib.ExitStack() as stack:
            processes = [stack.enter_context(run_extra_metadata_node(cluster, name, index))
                         for index, name in enumerate(names)]
            yield
            for process in processes:
                process.send_signal(signal.SIGTERM)

    with run_shard_nodes():
        wait_until(lambda: len(cluster.run_json("metadata", "list")) == 6, "the nodes register")
        cluster.run("metadata", "add-shards", "--total", 2, "--wait")
        cluster.run("volume", "create", "base", "--size", MIB, "--for-gateway", "gateway-1")
        cluster.run("metadata", "backup", backup_path)
        Client(cluster.attach("base")).write(0, b"b" * MIB)
        cluster.run("snapshot", "create", "base@image")
        cluster.run("volume", "clone", "base@image", "vm", "--for-gateway", "gateway-0")
    for name in names:
        (cluster.directory / name / "disk").unlink()
    with run_shard_nodes():
        wait_until(lambda: cluster.run("metadata", "force-quorum", "--yes", "--backup", backup_path,
                                       expected_status=None).returncode == 0, "it recovers")
        cluster.run("metadata", "resume-reclamation", "--yes")
        Client(cluster.attach("vm")).write(0, b"n" * MIB)

        cluster.wait_until_healthy()
