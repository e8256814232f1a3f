"""Writes that lose fragments while their commit waits for a quorum."""

import shutil
import time

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import wait_until

STORAGE_NAMES = [f"storage-{index}" for index in range(4)]


def list_shard_followers(cluster):
    leader_name = wait_until(lambda: cluster.run_json("metadata", "groups")[1]["leader"],
                             "the shard has a leader")
    return set(cluster.get_node_names("metadata")) - {leader_name}


@pytest.mark.parametrize("length", [BLOCK_SIZE, MIB])
def test_write_waits_while_an_equally_damaged_write_replaces_it(start_cluster, length):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", MIB)
    client = Client(uri)
    client.write(0, b"a" * length)
    follower_names = list_shard_followers(cluster)
    cluster.pause_nodes(*follower_names)
    try:
        cookies = []
        for value in (b"b", b"c"):
            cookies.append(client.begin_write(0, value * length))
            assert not client.poll_reply(cookies[-1], 0.2)
        cluster.kill_nodes(*STORAGE_NAMES)
        time.sleep(1)
    finally:
        cluster.resume_nodes(*follower_names)
    assert not client.poll_reply(cookies[0], 8), "the write was acknowledged with 7 fragments"
    cluster.start_nodes(*STORAGE_NAMES)
    for cookie in cookies:
        client.wait_for_reply(cookie)


def test_write_is_repeated_after_a_failed_verification(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", MIB)
    client = Client(uri)
    client.write(0, b"a" * MIB)
    cluster.kill_nodes(*STORAGE_NAMES)
    for name in STORAGE_NAMES:
        shutil.copy(cluster.directory / name / "disk", cluster.directory / name / "copy")
    cluster.start_nodes(*STORAGE_NAMES)
    cluster.run("node", "wait", *STORAGE_NAMES)
    Client(cluster.create_attached_volume("other", MIB)).write(0, b"o" * MIB)
    follower_names = list_shard_followers(cluster)
    cluster.pause_nodes(*follower_names)
    try:
        cookie = client.begin_write(0, b"b" * MIB)
        assert not client.poll_reply(cookie, 2)
        cluster.kill_nodes(*STORAGE_NAMES)
        for name in STORAGE_NAMES:
            (cluster.directory / name / "copy").replace(cluster.directory / name / "disk")
        assert not client.poll_reply(cookie, 5), "the write was acknowledged without a quorum"
    finally:
        cluster.resume_nodes(*follower_names)
    cluster.start_nodes(*STORAGE_NAMES)
    cluster.run("node", "wait", *STORAGE_NAMES)
    client.wait_for_reply(cookie)
    cluster.restart_gateways()

    client = Client(uri)
    cookie, data = client.begin_read(0, MIB)
    outcome = get_outcome(client, cookie, 10)
    assert outcome == "ok", f"the read of an acknowledged write ended with {outcome}"
    assert data == b"b" * MIB
