"""A discard of whole blocks needs only its shard."""

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER


@expect_failure("every commit waits for 4 witnesses")
def test_discard_succeeds_with_three_storage_hosts(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    client = Client(cluster.create_attached_volume("vm", MIB))
    client.write(0, b"d" * BLOCK_SIZE)
    cluster.kill_nodes(*cluster.get_node_names("storage")[3:])

    check_promise(client.poll_reply(client.handle.aio_trim(BLOCK_SIZE, 0), 10), "the discard waits")
