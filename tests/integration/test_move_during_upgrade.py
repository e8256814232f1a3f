"""A move between shards while a metadata node of release 0.4.0 leads a shard."""

import pytest

from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until

pytestmark = pytest.mark.previous_release


def test_waiting_move_names_the_earlier_release(scratch_directory):
    with run_release("0.4.0", scratch_directory, **SMALL_CLUSTER | {"shards": 2}) as old:
        size_mib = old.run_json("status")["writable_bytes"] * 45 // 100 // MIB
        client = Client(old.create_attached_volume("data", size_mib * MIB))
        for index in range(size_mib):
            client.write(index * MIB, b"d" * MIB)
        old.run("volume", "create", "vm", "--size", MIB)
        new = Cluster(old.directory)
        new.kill_nodes("metadata-0")
        new.start_nodes("metadata-0")

        # The moves succeed until the upgraded node leads the cluster group again.
        def has_move_failed() -> bool:
            for shard in (1, 2):
                result = new.run("volume", "move", "vm", "--shard", shard, "--timeout", 5,
                                 expected_status=None)
                if "run a release before 0.5.0" in result.stderr:
                    return True
            return False

        wait_until(has_move_failed, "a move names the earlier release")
