"""The replacement of a running metadata node while a replica in another rack is down."""

from harness.client import Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import wait_until


def test_replacement_keeps_rack_tolerance_while_a_replica_is_down(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"metadata_nodes": 8})
    cluster.stop_all()
    for index, rack in enumerate("aabbccda"):  # metadata-7 has no replica.
        cluster.set_config_value(f"metadata-{index}", "rack", f"metadata-rack-{rack}")
    cluster.start_all()
    cluster.wait_until_healthy()
    client = Client(cluster.create_attached_volume("vm", MIB))
    cluster.kill_nodes("metadata-2")

    def try_replacement() -> str | None:
        """Returns None if the refusal is due to a new node that counts as down under load."""
        result = cluster.run("metadata", "replace", "metadata-6", "metadata-7", "--wait",
                             expected_status=None)
        if "'metadata-7' is down" in result.stderr or "called 'metadata-7'" in result.stderr:
            return None
        assert result.returncode == 0 or "rack" in result.stderr, result.stderr
        return "refused" if result.returncode else "finished"

    if wait_until(try_replacement, "the replacement finishes, or is refused") == "refused":
        return
    cluster.kill_nodes("metadata-0", "metadata-1", "metadata-7")

    outcome = try_write(client, 5)
    assert outcome == "ok", f"a write without metadata-rack-a has the outcome {outcome}"
