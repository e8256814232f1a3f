"""Who may write, and how a previous writer is fenced."""

import contextlib

import nbd
import pytest

from harness.client import (BLOCK_SIZE, Client, assert_contents, assert_same_data,
                            expect_nbd_error, generate_data)
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_packets
from harness.load import create_populated_volume
from harness.scenarios import SMALL_CLUSTER, get_outcome, try_write
from harness.waiting import TIMEOUT_SECONDS, wait_until


def assert_revoked(client: Client, uri: str) -> None:
    """A request on an old connection gets EPERM, or the connection closes."""
    with pytest.raises(nbd.Error):
        client.write(0, b"\xff" * BLOCK_SIZE)
    with pytest.raises(nbd.Error):
        client.read(0, BLOCK_SIZE)
    with pytest.raises(nbd.Error):
        Client(uri)


@pytest.mark.sanitized
def test_newest_connection_that_has_written_is_the_only_writer(cluster):
    volume = create_populated_volume(cluster)
    old_client = volume.client
    Client(volume.uri).read(0, BLOCK_SIZE)
    volume.modify(1)  # A reader displaces nobody.

    volume.reconnect()
    volume.modify(1)

    with expect_nbd_error("EPERM"):
        old_client.write(0, bytes(BLOCK_SIZE))
    with expect_nbd_error("EPERM"):
        old_client.discard(0, MIB)
    assert_same_data(old_client.read_all(), volume.contents)


def test_fenced_client_stays_fenced_across_a_gateway_restart(cluster):
    volume = create_populated_volume(cluster)
    old_uri = volume.uri
    new_uri = cluster.attach("vm")
    cluster.run("volume", "handover", "vm", "--client", 1)
    volume.reconnect(new_uri)
    volume.modify(1)

    cluster.kill_nodes("gateway-0")
    cluster.start_nodes("gateway-0")

    volume.reconnect()
    old_client = Client(old_uri)
    with expect_nbd_error("EPERM"):
        old_client.write(0, bytes(BLOCK_SIZE))
    volume.modify(1)
    assert_same_data(old_client.read_all(), volume.contents)


@pytest.mark.parametrize("is_resent", [False, True])
def test_write_of_another_client_does_not_fence_the_owner_after_a_restart(start_cluster, is_resent):
    cluster = start_cluster(**SMALL_CLUSTER)
    source_uri = cluster.create_attached_volume("vm", MIB)
    old_source = Client(source_uri)
    old_source.write(0, b"before")
    destination_uri = cluster.attach("vm")
    old_destination = Client(destination_uri)
    cluster.restart_gateways()
    if is_resent:
        assert try_write(old_destination, TIMEOUT_SECONDS) != "ok"
    source = Client(source_uri)
    source.write(0, b"source")
    destination = Client(destination_uri)
    cookie = destination.begin_write(0, b"second")
    wait_until(lambda: cluster.get_clients("vm")[1]["is_waiting"], "the destination waits")

    source.write(BLOCK_SIZE, b"source")

    assert get_outcome(destination, cookie, TIMEOUT_SECONDS) == "EPERM"
    assert source.read(0, 6) == b"source"


def test_every_connection_of_a_shared_attachment_writes(cluster):
    uri = cluster.create_attached_volume("vm", "1M", "--shared")
    clients = [Client(uri) for _ in range(4)]
    assert clients[0].handle.can_multi_conn()
    for index in range(12):
        data = generate_data(BLOCK_SIZE, index)
        clients[index % 4].write(0, data)
        assert [client.read(0, BLOCK_SIZE) for client in clients] == [data] * 4


def test_detach_revokes_the_uri_permanently(cluster):
    volume = create_populated_volume(cluster)

    cluster.run("volume", "detach", "vm", "--force")

    assert_revoked(volume.client, volume.uri)
    new_uri = cluster.attach("vm", "--gateway", "gateway-0")
    assert_revoked(volume.client, volume.uri)
    assert_contents(new_uri, volume.contents)


@pytest.mark.sanitized
@pytest.mark.threaded
@pytest.mark.parametrize("gateway", ["gateway-0", "gateway-1"])
def test_forced_attach_fences_the_holder(cluster, gateway):
    volume = create_populated_volume(cluster)
    old_client, old_uri = volume.client, volume.uri

    volume.reconnect(cluster.attach("vm", "--gateway", gateway, "--force"))

    with expect_nbd_error("EPERM"):
        old_client.write(0, bytes(BLOCK_SIZE))
    volume.modify(50)
    cluster.kill_nodes("gateway-0")
    cluster.start_nodes("gateway-0")
    assert_revoked(old_client, old_uri)
    volume.verify()


def test_paused_holder_acknowledges_and_changes_nothing_after_a_takeover(cluster):
    volume = create_populated_volume(cluster)
    old_client, old_uri = volume.client, volume.uri
    cluster.pause_nodes("gateway-0")
    cookies = [old_client.begin_write(index * BLOCK_SIZE, bytes(BLOCK_SIZE)) for index in range(8)]
    cookies += [old_client.begin_read(MIB + index * BLOCK_SIZE, 512)[0] for index in range(8)]

    volume.reconnect(cluster.attach("vm", "--gateway", "gateway-1", "--force"))
    volume.fill()
    cluster.resume_nodes("gateway-0")

    for cookie in cookies:
        with pytest.raises(nbd.Error):
            old_client.wait_for_reply(cookie)
    assert_revoked(old_client, old_uri)
    volume.verify()


@pytest.mark.skipif(not CAN_PARTITION, reason="nftables needs root")
def test_holder_without_metadata_access_serves_nothing_after_a_takeover(cluster):
    volume = create_populated_volume(cluster)
    old_client, old_uri = volume.client, volume.uri

    with drop_packets(cluster, ["gateway-0"], cluster.get_node_names("metadata")):
        cookies = [old_client.begin_write(0, bytes(BLOCK_SIZE))]
        volume.reconnect(cluster.attach("vm", "--gateway", "gateway-1", "--force"))
        volume.fill()
        cookies.append(old_client.begin_read(MIB, BLOCK_SIZE)[0])
        for cookie in cookies:
            with contextlib.suppress(nbd.Error):
                assert not old_client.poll_reply(cookie, 2)

    assert_revoked(old_client, old_uri)
    volume.verify()


def test_resize_grows_an_attached_or_detached_volume(cluster):
    volume = create_populated_volume(cluster, size="8M")

    cluster.run("volume", "resize", "vm", "--size", 16 * MIB + 512)
    volume.modify(20)  # The old connection keeps working.
    volume.contents += bytes(8 * MIB + 512)
    volume.reconnect()
    volume.modify(50)
    volume.verify()

    cluster.run("volume", "detach", "vm", "--force")
    cluster.run("volume", "resize", "vm", "--size", 32 * MIB)
    assert_contents(cluster.attach("vm"), volume.contents.ljust(32 * MIB, b"\0"))
