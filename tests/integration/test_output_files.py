"""A command that writes a file never deletes another file."""

import pytest

from harness.client import Client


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
