"""A URI that names a shard which its volume has left again, after a recovery of that shard."""

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import TIMEOUT_SECONDS, wait_until
from test_hypervisor_settings import attach_through_relay
from test_second_recovery import SHARD_NAMES, run_shard_nodes


def test_guest_of_a_working_shard_survives_the_recovery_of_another(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    backup_path = cluster.directory / "metadata.backup"
    first_uri = cluster.create_attached_volume("vm", MIB)
    Client(first_uri).write(0, b"v" * MIB)
    with run_shard_nodes(cluster):
        wait_until(lambda: len(cluster.run_json("metadata", "list")) == 6, "the nodes register")
        cluster.run("metadata", "add-shards", "--total", 2, "--wait")
        cluster.run("metadata", "backup", backup_path)
        cluster.run("volume", "move", "vm", "--shard", 2)
        guest = Client(attach_through_relay(cluster, "vm"))
        cluster.run("volume", "move", "vm", "--shard", 1)
        guest.read(0, BLOCK_SIZE)
    for name in SHARD_NAMES:
        (cluster.directory / name / "disk").unlink()

    with run_shard_nodes(cluster):
        cluster.run("metadata", "force-quorum", "--yes", "--backup", backup_path)
        assert guest.read(0, BLOCK_SIZE) == b"v" * BLOCK_SIZE
        cluster.restart_gateways()
        outcome = get_outcome(guest, guest.begin_read(0, BLOCK_SIZE)[0], TIMEOUT_SECONDS)
        assert Client(first_uri).read(0, BLOCK_SIZE) == b"v" * BLOCK_SIZE

    assert outcome == "ok", f"the guest's read ends with {outcome}"
