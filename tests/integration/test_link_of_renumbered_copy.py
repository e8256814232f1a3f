"""The socket link of a serial number that two copies shared under release 0.4.0."""

import contextlib
import re
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER, can_read
from harness.waiting import TIMEOUT_SECONDS, wait_until
from test_recovered_copies import get_identifiers

pytestmark = pytest.mark.previous_release


def attach_for_libvirt(cluster: Cluster, name: str) -> str:
    """Returns the URI that is equivalent to the printed disk element."""
    element = cluster.attach(name, "--format=libvirt")
    return "nbd+unix:///?socket=" + re.search(r"socket='(.*?)'", element)[1]


@contextlib.contextmanager
def run_upgraded_cluster(directory: Path) -> Iterator[tuple[Cluster, str]]:
    """Yields a cluster that has renumbered vm.recovered-1, and the URI of vm's disk element."""
    with run_release("0.4.0", directory, **SMALL_CLUSTER) as old:
        old.run("volume", "create", "vm", "--size", MIB)
        old.run("metadata", "backup", old.directory / "metadata.backup")
        old.run("metadata", "add-shards", "--total", 2, "--wait")
        old.run("volume", "move", "vm", "--shard", 2)
        old.run("metadata", "restore", old.directory / "metadata.backup", "--yes")
        old.run("metadata", "resume-reclamation", "--yes")
        copy = Client(old.attach("vm.recovered-1"))
        copy.write(0, b"copy")
        copy.disconnect()
        original = Client(old.attach("vm"))
        original.write(0, b"real")
        original.disconnect()
        original_uri = attach_for_libvirt(old, "vm")
        attach_for_libvirt(old, "vm.recovered-1")
        old.kill_nodes(*old.get_node_names())
        new = Cluster(old.directory)
        new.start_all()

        new.run("cluster", "finalize-upgrade", "--yes")
        wait_until(lambda: len(set(get_identifiers(new).values())) == 2, "two identifiers exist")
        yield new, original_uri


@pytest.mark.parametrize("has_guest", [False, True])
def test_domain_element_opens_its_own_volume_after_the_renumbering(scratch_directory, has_guest):
    with run_upgraded_cluster(scratch_directory) as (new, original_uri):
        guest = Client(original_uri) if has_guest else None
        if guest:
            guest.write(0, b"copy")
        copy_uri = attach_for_libvirt(new, "vm.recovered-1")

        assert copy_uri != original_uri
        assert not can_read(original_uri, TIMEOUT_SECONDS)
        if guest:
            # The guest of the copy would reconnect to the other volume.
            assert attach_for_libvirt(new, "vm") != original_uri
            assert not can_read(original_uri, TIMEOUT_SECONDS)
            assert guest.read(0, 4) == b"copy"
            guest.disconnect()
            wait_until(lambda: not any(client["is_owner"] for client
                                       in new.get_clients("vm.recovered-1").values()),
                       "the relay has stored the close, and released the guest")
        assert attach_for_libvirt(new, "vm") == original_uri
        assert Client(copy_uri).read(0, 4) == b"copy"
        data = Client(original_uri).read(0, 4)

    assert data == b"real", f"the disk element of 'vm' reads {data!r}"
