"""An owner without a relay whose connection another gateway forwards to the holder."""

from urllib.parse import urlsplit

from harness.client import Client
from harness.cluster import MIB
from harness.gateway_group import GROUP_NAME, NBD_PORT, run_gateway_group
from harness.scenarios import SMALL_CLUSTER, try_write


def test_death_of_a_forwarder_does_not_release_the_lock(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})

    def connect_to_member(uri: str, gateway: str) -> Client:
        host = cluster.get_nodes()[gateway]["host"]
        return Client(urlsplit(uri)._replace(netloc=f"{host}:{NBD_PORT}").geturl())

    with run_gateway_group(cluster):
        uri = cluster.create_attached_volume("vm", MIB, "--gateway", GROUP_NAME)
        reader = connect_to_member(cluster.attach("vm", "--read-only"), "gateway-0")
        owner = connect_to_member(uri, "gateway-1")
        owner.write(0, b"owner")
        assert cluster.run_json("volume", "info", "vm")["holder"] == "gateway-0"
        cluster.kill_nodes("gateway-1")
        assert reader.read(0, 5) == b"owner"

        outcome = try_write(connect_to_member(cluster.attach("vm"), "gateway-0"), 5)
        assert outcome == "timeout", f"the write of a duplicate ended with {outcome}"
        connect_to_member(uri, "gateway-0").write(0, b"owner")
