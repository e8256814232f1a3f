"""Commands of release 0.3.0 on a cluster with the newest format version."""

import pytest

from harness.client import Client
from harness.cluster import Cluster
from harness.releases import run_release

pytestmark = pytest.mark.previous_release

COMMANDS = ["volume list", "node drain storage-0", "volume create new --size 1M",
            "volume rename vm renamed"]


def test_old_command_fails_after_the_finalization(scratch_directory):
    with run_release("0.3.0", scratch_directory) as old:
        new = Cluster(old.directory)
        old.stop_all()
        new.start_all()
        old.run("volume", "create", "vm", "--size", "1M")
        new.run("cluster", "finalize-upgrade", "--yes")

        for command in COMMANDS:
            result = old.run(*command.split(), "--timeout", 20, expected_status=1)
            assert "install a newer release" in result.stderr, command
        assert [volume["name"] for volume in new.run_json("volume", "list")] == ["vm"]
        assert {node["state"] for node in new.run_json("node", "list")
                if node["role"] == "storage"} == {"active"}


def test_old_recovery_does_not_overwrite_the_replicas_that_refuse_it(scratch_directory):
    with run_release("0.3.0", scratch_directory) as old:
        new, backup = Cluster(old.directory), old.directory / "metadata.backup"
        uri = old.create_attached_volume("vm", "1M")
        old.run("metadata", "backup", backup)
        old.stop_all()
        new.start_all()
        new.run("cluster", "finalize-upgrade", "--yes")
        Client(uri).write(0, b"current")
        new.wait_until_healthy()
        names = new.get_node_names("metadata")
        new.kill_nodes(*names)
        for name in names[len(names) // 2:]:
            (new.directory / name / "disk").unlink()
        new.start_nodes(*names)

        old.run("metadata", "force-quorum", "--backup", backup, "--yes", expected_status=1)

        new.run("metadata", "force-quorum", "--yes")
        assert Client(new.attach("vm")).read(0, 7) == b"current"
