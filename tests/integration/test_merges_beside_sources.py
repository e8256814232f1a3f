"""Merges of small chunks on a full cluster, while over 3 replaced disks retain their sources."""

from harness.client import Client
from harness.cluster import GIB, KIB, MIB
from harness.scenarios import (SMALL_CLUSTER, reconfigure_nodes, restart_on_blank_disks, try_write,
                               write_until_full)

REPLACED_NAMES = [f"storage-{index}" for index in range(4)]
VOLUME_COUNT = 60
WRITE_SIZE = 512 * KIB  # Each write becomes one small chunk.
VOLUME_SIZE = 4 * WRITE_SIZE
DELETED_SIZE = 20 * MIB
FILL_TIMEOUT_SECONDS = 5
WRITE_TIMEOUT_SECONDS = 20


def test_deletion_frees_space_beside_replaced_disks(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    reconfigure_nodes(cluster, *cluster.get_node_names("storage"), accept_data_loss="no")
    for name in REPLACED_NAMES:
        restart_on_blank_disks(cluster, name)
    cluster.wait_until_healthy()
    uris = [cluster.create_attached_volume(f"vm-{index}", VOLUME_SIZE)
            for index in range(VOLUME_COUNT)]
    for client in map(Client, uris):
        for offset in range(0, VOLUME_SIZE, WRITE_SIZE):
            client.write(offset, b"a" * WRITE_SIZE)
    Client(cluster.create_attached_volume("scratch", DELETED_SIZE)).write(0, b"s" * DELETED_SIZE)
    write_until_full(Client(cluster.create_attached_volume("filler", GIB)), FILL_TIMEOUT_SECONDS)
    cluster.run("volume", "detach", "scratch", "--force")
    cluster.run("volume", "delete", "scratch", "--yes")
    outcome = try_write(Client(uris[0]), WRITE_TIMEOUT_SECONDS, length=MIB)

    assert outcome == "ok", f"after the deletion, an overwrite's outcome is {outcome}"
