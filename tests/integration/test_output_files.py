"""A command that writes a file deletes no other file, and leaves no incomplete one."""

import subprocess

import pytest

from harness.client import Client
from harness.cluster import BINARY, MIB
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until


@pytest.mark.parametrize("command", ["backup create vm@base", "volume export vm@base",
                                     "metadata backup"])
def test_output_keeps_files_with_similar_names(start_cluster, scratch_directory, command):
    cluster = start_cluster(storage_nodes=11, metadata_nodes=3, disk_size="32M")
    Client(cluster.create_attached_volume("vm", "1M")).write(0, b"data")
    cluster.run("snapshot", "create", "vm@base")
    names = ["vm.partial", "vm.tmp", "vm"]
    for name in names:
        cluster.run(*command.split(), scratch_directory / name)
    assert sorted(path.name for path in scratch_directory.iterdir()) == sorted(names)

    refusal = cluster.run(*command.split(), scratch_directory / "other.caldera-tmp.partial",
                          expected_status=2)
    assert "reserved" in refusal.stderr
    assert len(list(scratch_directory.iterdir())) == len(names)


def test_signal_ends_a_backup_without_a_quorum(start_cluster, scratch_directory):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    cluster.run("snapshot", "create", "vm@nightly")
    cluster.pause_nodes(*cluster.get_node_names("metadata"))
    with subprocess.Popen([BINARY, "--config", cluster.directory / "client.toml", "backup",
                           "create", "vm@nightly", scratch_directory / "backup"]) as process:
        wait_until(lambda: list(scratch_directory.iterdir()), "the backup has started")
        process.terminate()
        try:
            process.wait(90)  # The time after which systemd sends SIGKILL.
        finally:
            process.kill()

    assert process.returncode == 1, "SIGTERM did not end the command"
    assert not list(scratch_directory.iterdir())
