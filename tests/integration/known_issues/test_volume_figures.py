"""Settings, figures and records that differ from the manual."""

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise_within, expect_failure
from harness.scenarios import SMALL_CLUSTER


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER)


def create_template(cluster):
    client = Client(cluster.create_attached_volume("template", 16 * MIB))
    client.write(0, b"t" * 8 * MIB)
    cluster.run("snapshot", "create", "template@base")
    cluster.run("volume", "clone", "template@base", "vm")
    return client


@expect_failure("a block that several deleted snapshots share counts for none of them")
def test_data_of_two_deleted_snapshots_is_reclaimed(cluster):
    create_template(cluster).write(8 * MIB, b"second")
    cluster.run("snapshot", "create", "template@second")
    cluster.run("volume", "clone", "template@second", "other")
    cluster.run("snapshot", "delete", "template@base", "template@second", "--yes")
    for name in ("template", "vm", "other"):
        Client(cluster.attach(name)).discard(0, 8 * MIB)
        cluster.run("volume", "detach", name, "--force")

    def is_reclaimed():
        total = cluster.run_json("volume", "usage", "--total")
        return total["usage_current"] and total["deleted_snapshot_bytes"] < MIB

    check_promise_within(25, is_reclaimed, "8 MiB that nothing shows stay stored")
