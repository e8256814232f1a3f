"""Commands of release 0.2.0 on a cluster with format version 3."""

import pytest

from harness.cluster import Cluster
from harness.releases import run_release

pytestmark = pytest.mark.previous_release

COMMANDS = ["volume list", "node drain storage-0", "volume create new --size 1M",
            "volume rename vm renamed"]


def test_old_command_fails_after_the_finalization(scratch_directory):
    with run_release("0.2.0", scratch_directory) as old:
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
