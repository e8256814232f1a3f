"""The upgrade from releases 0.3.0 and 0.4.0, one node at a time under load."""

import signal

import pytest

from harness.client import ModelClient, assert_contents
from harness.cluster import Cluster
from harness.load import repeat_in_background
from harness.releases import run_release
from test_hypervisor_settings import attach_through_relay
from test_stored_state import NEWEST_FORMAT_VERSION

pytestmark = pytest.mark.previous_release
RELEASES = pytest.mark.parametrize(("release", "format_version"), [("0.3.0", 3), ("0.4.0", 4)])


def restart_node(cluster, name):
    cluster.run("node", "safe-to-stop", name, "--wait")
    cluster.kill_nodes(name, signal_number=signal.SIGTERM)
    cluster.start_nodes(name)
    cluster.run("node", "wait", name)


def exercise_clone(cluster, name, contents):
    """Returns the contents of the new volume `name`."""
    cluster.run("volume", "clone", "vm@base", name)
    clone = ModelClient(cluster.attach(name), contents)
    clone.modify(5)
    cluster.run("snapshot", "create", f"{name}@kept")
    expected = bytes(clone.contents)
    clone.client.disconnect()
    clone.reconnect(cluster.attach(name))
    clone.modify(5)
    cluster.run("volume", "detach", name, "--force")
    cluster.run("snapshot", "rollback", f"{name}@kept", "--yes")
    cluster.run("volume", "flatten", name)
    return expected


@RELEASES
@pytest.mark.parametrize("is_reversed", [False, True])
def test_guests_and_commands_work_in_every_mix_of_releases(scratch_directory, release,
                                                           format_version, is_reversed):
    with run_release(release, scratch_directory) as old:
        new = Cluster(old.directory)
        old.run("volume", "create", "vm", "--size", "2M")
        guest = ModelClient(attach_through_relay(old, "vm"))
        guest.fill()
        old.run("snapshot", "create", "vm@base")
        base_contents, expected = bytes(guest.contents), {}
        names = old.get_node_names()

        with repeat_in_background(lambda: guest.modify(1)):
            for index, name in enumerate(reversed(names) if is_reversed else names):
                restart_node(new, name)
                expected[name] = exercise_clone((old, new)[index % 2], name, base_contents)
            assert new.get_status()["format_version"] == format_version
            for cluster in (old, new):  # Each release replays what the other has logged.
                for name in old.get_node_names("metadata"):
                    restart_node(cluster, name)
            new.run("cluster", "finalize-upgrade", "--yes")
            expected["finalized"] = exercise_clone(new, "finalized", base_contents)

        assert new.get_status()["format_version"] == NEWEST_FORMAT_VERSION
        new.kill_nodes(*names)
        new.start_all()
        guest.modify(5)
        guest.verify()
        for name, contents in expected.items():
            assert_contents(new.attach(name), contents)
        new.wait_until_consistent()


@RELEASES
def test_forced_quorum_works_in_the_middle_of_the_upgrade(scratch_directory, release,
                                                          format_version):
    with run_release(release, scratch_directory) as old:
        new = Cluster(old.directory)
        names = old.get_node_names("storage")
        old.kill_nodes(*names)
        new.start_nodes(*names)
        volume = ModelClient(old.create_attached_volume("vm", "1M"))
        volume.fill()
        old.kill_nodes(*old.get_node_names("metadata")[:-1])

        new.run("metadata", "force-quorum", "--yes", "--timeout", 90)

        new.run("node", "wait", *names)
        assert new.get_status()["format_version"] == format_version
        volume.reconnect(new.attach("vm"))
        volume.fill()
        volume.verify()
