"""Commands that would interrupt a guest need --force."""

import pytest

from harness.api import ApiClient
from harness.client import BLOCK_SIZE, Client, expect_nbd_error
from harness.cluster import Cluster

DATA = b"x" * BLOCK_SIZE


def connect_writer(uri: str) -> Client:
    client = Client(uri)
    client.write(0, DATA)
    return client


@pytest.mark.threaded
def test_detach_needs_force_only_while_a_writer_is_connected(cluster: Cluster) -> None:
    api = ApiClient(cluster)
    cluster.create_attached_volume("idle", "1M")
    writer = connect_writer(cluster.create_attached_volume("old", "1M"))
    shared_writer = connect_writer(cluster.create_attached_volume("shared", "1M", "--shared"))
    cluster.run("volume", "rename", "old", "vm")

    message = cluster.run("volume", "detach", "idle", "vm", expected_status=1).stderr
    assert "'vm'" in message and "--force" in message and "idle" not in message
    assert api.send_request("POST", "/v1/volumes/shared/detach").status == 409
    assert all(volume["gateway"] for volume in cluster.run_json("volume", "list"))
    for client in (writer, shared_writer):
        client.write(0, DATA)

    cluster.run("volume", "detach", "vm", "--force")
    api.call("POST", "/v1/volumes/shared/detach", force=True)
    for client in (writer, shared_writer):
        with expect_nbd_error("EPERM"):
            client.write(0, DATA)

    uri = cluster.attach("vm")
    reader, displaced_writer = Client(uri), connect_writer(uri)
    connect_writer(uri)
    cluster.run("volume", "detach", "vm")
    for client in (reader, displaced_writer):
        with expect_nbd_error("EPERM"):
            client.read(0, BLOCK_SIZE)


def test_failed_gateway_allows_a_detach_and_needs_force_for_its_removal(cluster: Cluster) -> None:
    writers = [connect_writer(cluster.create_attached_volume(name, "1M", *options.split()))
               for name, options in (("a", "--gateway=gateway-0 --shared"),
                                     ("b", "--gateway=gateway-1 --shared"),
                                     ("c", "--gateway=gateway-0"), ("d", "--gateway=gateway-1"))]
    cluster.kill_nodes("gateway-0")
    cluster.pause_nodes("gateway-1")
    cluster.run("volume", "detach", "a", "b")
    for name in ("c", "d"):  # The failure of its gateway does not release an owner's lock.
        assert "is the owner" in cluster.run("volume", "detach", name, expected_status=1).stderr
    cluster.run("volume", "detach", "d", "--force")
    del writers

    message = cluster.run("node", "remove", "gateway-0", expected_status=1).stderr
    assert "'c'" in message and "--force" in message
    assert ApiClient(cluster).send_request("DELETE", "/v1/nodes/gateway-0").status == 409
    cluster.run("node", "remove", "gateway-0", "--force")
    cluster.kill_nodes("gateway-1")
    cluster.run("node", "remove", "gateway-1")
