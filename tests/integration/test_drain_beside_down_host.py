"""The drain of a running node while a host of another rack is down."""

from harness.client import ModelClient
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until


def test_drain_keeps_rack_tolerance_while_a_host_is_down(start_cluster):
    # rack-0 has 4 hosts, and the other racks have 3. storage-N is in rack N modulo 4.
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 13, "racks": 4})
    cluster.kill_nodes("storage-1")
    wait_until(lambda: [node["name"] for node in cluster.run_json("node", "list")
                        if not node["up"]] == ["storage-1"], "only storage-1 is down")
    ModelClient(cluster.create_attached_volume("vm", 4 * MIB)).fill()
    cluster.run("volume", "detach", "vm", "--force")

    def survives_rack_failure() -> bool:
        status = cluster.get_status()
        return status["exposed_chunk_count"] == 0 and status["degraded_chunk_count"] == 0

    wait_until(survives_rack_failure, "no chunk is exposed or degraded")

    def try_drain() -> bool:
        """Returns False if the refusal is due to a node that counts as down under load."""
        result = cluster.run("node", "drain", "storage-2", "--wait", expected_status=None)
        assert result.returncode == 0 or "cannot drain" in result.stderr, result.stderr
        return result.returncode == 0 or "rack" in result.stderr

    wait_until(try_drain, "the drain finishes, or is refused for the racks")

    exposed_count = cluster.get_status()["exposed_chunk_count"]
    assert not exposed_count, f"{exposed_count} chunks have 4 fragments in rack-0"
