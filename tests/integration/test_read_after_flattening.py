"""A volume that was open during its flattening, when its former parent's shard is down."""

import pytest

from harness.client import BLOCK_SIZE, Client, assert_same_data, generate_data
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, get_outcome
from soak.support import add_second_shard, run_shard_nodes

READ_TIMEOUT_SECONDS = 20


@pytest.mark.parametrize("reopens_volume", [False, True])
def test_flattened_clone_needs_no_shard_of_its_former_parent(start_cluster, reopens_volume):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "first", "--size", MIB)
    data = generate_data(MIB, "base")
    with run_shard_nodes(cluster):
        add_second_shard(cluster)
        cluster.run("volume", "create", "base", "--size", MIB)
        cluster.run("volume", "move", "base", "--shard", 2)
        Client(cluster.attach("base")).write(0, data)
        cluster.run("snapshot", "create", "base@image")
        cluster.run("volume", "clone", "base@image", "vm", "--shard-of", "first")
        uri = cluster.attach("vm")
        client = Client(uri)
        client.write(0, data[:BLOCK_SIZE])
        cluster.run("volume", "flatten", "vm", "--wait")
        client.write(0, data[:BLOCK_SIZE])
        if reopens_volume:
            cluster.restart_gateways()
            client = Client(uri)

    cookie, actual = client.begin_read(0, MIB)

    outcome = get_outcome(client, cookie, READ_TIMEOUT_SECONDS if not reopens_volume else 300)
    assert outcome == "ok", f"a read of the flattened clone ended with '{outcome}'"
    assert_same_data(bytes(actual), data)
