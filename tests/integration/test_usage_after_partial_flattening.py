"""Usage after a volume has been flattened onto its older snapshot."""

from harness.client import Client, generate_data
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until


def test_copied_blocks_count_as_used(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    client = Client(cluster.create_attached_volume("vm", 16 * MIB))
    client.write(0, generate_data(MIB, "old"))
    cluster.run("snapshot", "create", "vm@old")
    client.write(MIB, generate_data(8 * MIB, "deleted"))
    cluster.run("volume", "detach", "vm", "--force")
    cluster.run("snapshot", "create", "vm@deleted")
    cluster.run("snapshot", "rollback", "vm@deleted", "--yes")
    Client(cluster.attach("vm")).write(MIB, generate_data(2 * MIB, "new"))
    cluster.run("snapshot", "create", "vm@new")
    cluster.run("snapshot", "delete", "vm@deleted", "--yes")
    wait_until(lambda: "deleted" not in cluster.run("volume", "usage").stdout, "vm is flattened")

    def get_used_bytes():
        cluster.run("volume", "usage", "vm")  # Measures it.
        return cluster.run_json("volume", "usage", "--total")["used_bytes"]

    wait_until(lambda: get_used_bytes() == 9 * MIB, "used_bytes is 9 MiB")


def test_overwritten_base_is_freed(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    client = Client(cluster.create_attached_volume("vm", 16 * MIB))
    client.write(0, generate_data(4 * MIB, "old"))
    cluster.run("snapshot", "create", "vm@old")
    client.write(4 * MIB, generate_data(8 * MIB, "deleted"))
    cluster.run("volume", "detach", "vm", "--force")
    cluster.run("snapshot", "create", "vm@deleted")
    cluster.run("snapshot", "rollback", "vm@deleted", "--yes")
    Client(cluster.attach("vm")).write(0, generate_data(6 * MIB, "new"))
    cluster.run("snapshot", "create", "vm@new")

    def is_released():
        return "deleted" not in cluster.run("volume", "usage").stdout

    cluster.run("snapshot", "delete", "vm@deleted", "--yes")
    wait_until(is_released, "vm is flattened onto vm@old")
    cluster.run("snapshot", "delete", "vm@old", "--yes")

    wait_until(is_released, "vm@old is released")
