"""A gateway or a worker restarts while the cluster group has no quorum, and the shard has one."""

import contextlib
import random
import time
from collections.abc import Iterator

from harness.client import Client, generate_data
from harness.cluster import KIB, MIB, Cluster
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, can_read, get_outcome
from soak.support import add_second_shard, run_shard_nodes

VOLUME_SIZE = 96 * MIB  # About 40% of the capacity.
WRITE_SIZE = 64 * KIB
OVERWRITTEN_SIZE = 400 * MIB
STALL_SECONDS = 8


@contextlib.contextmanager
def create_volume_in_separate_shard(cluster: Cluster) -> Iterator[str]:
    with run_shard_nodes(cluster):
        add_second_shard(cluster)
        cluster.run("volume", "create", "vm", "--size", VOLUME_SIZE)
        cluster.run("volume", "move", "vm", "--shard", 2)
        yield cluster.attach("vm")


def restart_without_cluster_group(cluster: Cluster, name: str) -> None:
    time.sleep(3)  # The views then show the written data.
    cluster.kill_nodes("metadata-0", "metadata-1")
    cluster.kill_nodes(name)
    cluster.run("dev", "start", name, "--dir", cluster.directory, "--timeout", 1,
                expected_status=None)


@expect_failure("a gateway gets its first view only from the cluster group", is_strict=True)
def test_restarted_gateway_serves_reads(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    with create_volume_in_separate_shard(cluster) as uri:
        client = Client(uri)
        client.write(0, generate_data(MIB, "vm"))
        client.disconnect()

        restart_without_cluster_group(cluster, "gateway-0")

        check_promise(can_read(uri, STALL_SECONDS), "the read waits")


@expect_failure("a worker gets its first view only from the cluster group", is_strict=True)
def test_overwrites_continue_after_a_worker_restart(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    data = generate_data(WRITE_SIZE, "overwrite")
    generator = random.Random(0)
    with create_volume_in_separate_shard(cluster) as uri:
        client = Client(uri)
        client.write(0, generate_data(VOLUME_SIZE, "vm"))

        restart_without_cluster_group(cluster, "worker-0")

        for written_size in range(0, OVERWRITTEN_SIZE, WRITE_SIZE):
            cookie = client.begin_write(generator.randrange(0, VOLUME_SIZE, WRITE_SIZE), data)
            outcome = get_outcome(client, cookie, STALL_SECONDS)
            check_promise(outcome not in ("timeout", "ENOSPC"),
                          f"{outcome} after {written_size // MIB} MiB of overwrites")
            assert outcome == "ok"
