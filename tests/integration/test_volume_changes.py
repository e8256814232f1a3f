"""Settings, figures and backups across renames, deletions and flattenings."""

import nbd
import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.load import repeat_in_background
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER)


def create_template(cluster):
    client = Client(cluster.create_attached_volume("template", 16 * MIB))
    client.write(0, b"t" * 8 * MIB)
    cluster.run("snapshot", "create", "template@base")
    cluster.run("volume", "clone", "template@base", "vm")
    return client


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

    wait_until(is_reclaimed, "the 8 MiB that nothing shows are freed")


def test_usage_of_one_volume_names_the_dependents(cluster):
    create_template(cluster).write(0, b"n" * MIB)
    cluster.run("snapshot", "delete", "template@base", "--yes")

    (row,) = (row for row in cluster.run_json("volume", "usage", "template") if row["deleted"])
    assert row["dependents"] == ["vm"], f"the dependents are {row['dependents']}"


def test_burst_setting_is_kept_without_a_rate(cluster):
    cluster.run("volume", "create", "vm", "--size", MIB)
    cluster.run("volume", "limit", "vm", "--burst-seconds", 10)
    cluster.run("volume", "limit", "vm", "--iops", 100)

    limits = cluster.run_json("volume", "info", "vm")["limits"]
    assert limits["burst_seconds"] == 10, f"the limits are {limits}"


def test_top_shows_the_new_name_of_a_volume(cluster):
    client = Client(cluster.create_attached_volume("old", MIB))
    cluster.run("volume", "rename", "old", "new")
    with repeat_in_background(lambda: client.write(0, b"data")):
        (volume,) = wait_until(lambda: cluster.run_json("top")["volumes"], "top shows the load")

    assert volume["name"] == "new", "top shows the former name"


def count_dirty_bytes(uri, base_snapshot):
    handle, entries = nbd.NBD(), []
    handle.add_meta_context(f"qemu:dirty-bitmap:{base_snapshot}")
    handle.connect_uri(uri)
    handle.block_status(16 * MIB, 0, lambda _name, _offset, part, _error: entries.extend(part))
    return sum(length for length, flags in zip(entries[::2], entries[1::2]) if flags)


@pytest.mark.parametrize("flattened_map", ["own", "ancestor"])
def test_dirty_bitmap_after_a_flattening_has_only_the_changes(cluster, flattened_map):
    def create_snapshot(name):
        Client(cluster.attach("vm")).write(0, b"changed")
        cluster.run("snapshot", "create", f"vm@{name}")
        if flattened_map == "ancestor":
            cluster.run("volume", "detach", "vm", "--force")
            cluster.run("snapshot", "rollback", f"vm@{name}", "--yes")

    create_template(cluster)
    cluster.run("snapshot", "create", "vm@first")
    create_snapshot("between")
    create_snapshot("second")
    uri = cluster.attach("vm@second")

    assert count_dirty_bytes(uri, "first") == BLOCK_SIZE
    cluster.run("volume", "flatten", "vm", "--wait")

    for base in ("first", "between"):
        assert count_dirty_bytes(uri, base) == BLOCK_SIZE, "inherited blocks count as dirty"


def test_block_status_reports_dirty_blocks_after_the_deletion_of_the_base(cluster):
    client = Client(cluster.create_attached_volume("vm", 16 * MIB))
    client.write(0, b"a" * 8 * MIB)
    cluster.run("snapshot", "create", "vm@target")
    cluster.run("volume", "detach", "vm", "--force")
    # The base gets a map of its own, which its deletion drops.
    cluster.run("snapshot", "rollback", "vm@target", "--yes")
    cluster.run("snapshot", "create", "vm@base")
    cluster.run("snapshot", "rollback", "vm@target", "--yes")
    handle, replies = nbd.NBD(), {}
    handle.add_meta_context("base:allocation")
    handle.add_meta_context("qemu:dirty-bitmap:base")
    handle.connect_uri(cluster.attach("vm@target"))
    cluster.run("snapshot", "delete", "vm@base", "--yes")

    handle.block_status(16 * MIB, 0,
                        lambda name, _offset, entries, _error: replies.update({name: entries}))

    assert replies == {"base:allocation": [8 * MIB, 0, 8 * MIB, nbd.STATE_HOLE | nbd.STATE_ZERO],
                       "qemu:dirty-bitmap:base": [16 * MIB, 1]}


def test_increment_follows_the_rename_of_its_base_volume(cluster, scratch_directory):
    create_template(cluster)
    cluster.run("backup", "create", "template@base", scratch_directory / "base")
    cluster.run("volume", "rename", "template", "renamed")
    cluster.run("snapshot", "create", "vm@nightly")

    result = cluster.run("backup", "create", "vm@nightly", scratch_directory / "increment",
                         "--base", scratch_directory / "base", expected_status=None)
    assert result.returncode == 0, result.stderr
    cluster.run("backup", "restore", scratch_directory / "increment", "restored")
    assert Client(cluster.attach("restored")).read(0, 16 * MIB) == b"t" * 8 * MIB + bytes(8 * MIB)
