"""The end of a plaintext NBD connection."""

from urllib.parse import urlsplit

from harness.cluster import Cluster
from harness.disconnect import assert_disconnect_answers_reads
from harness.gateway_group import GROUP_NAME, NBD_PORT, run_gateway_group


def test_direct_and_forwarded_connections_answer_reads_before_disc(cluster: Cluster) -> None:
    with run_gateway_group(cluster):
        cluster.run("volume", "create", "vm", "--size", "1M")
        path = urlsplit(cluster.attach("vm", "--gateway", GROUP_NAME)).path
        for name in cluster.get_node_names("gateway"):
            assert_disconnect_answers_reads(
                f"nbd://{cluster.get_nodes()[name]['host']}:{NBD_PORT}{path}")
    assert "NBD connection forwarded" in cluster.read_logs()["gateway-1"]
