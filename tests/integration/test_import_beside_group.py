"""An import on a host that reaches a gateway, but not the address of a gateway group."""

import socket

from harness.client import assert_contents, generate_data
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes

DATA = generate_data(MIB, "data")


def test_import_uses_the_reachable_gateway(start_cluster, scratch_directory):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    path = scratch_directory / "image.raw"
    path.write_bytes(DATA)
    with socket.socket() as closed_port:  # It is bound, and refuses connections.
        closed_port.bind(("127.0.0.1", 0))
        address = "%s:%d" % closed_port.getsockname()
        reconfigure_nodes(cluster, "gateway-0", group="east", group_address=address)

        result = cluster.run("volume", "import", path, "vm", "--timeout", 15,
                             expected_status=None)

    assert result.returncode == 0, result.stderr
    assert_contents(cluster.attach("vm", "--gateway", "gateway-1"), DATA)
