"""The socket link of a serial number that two copies shared under release 0.4.0."""

import re

import pytest

from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.known_issue import check_promise, expect_failure
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_recovered_copies import get_identifiers

pytestmark = pytest.mark.previous_release


def attach_for_libvirt(cluster: Cluster, name: str) -> str:
    """Returns the URI that is equivalent to the printed disk element."""
    element = cluster.attach(name, "--format=libvirt")
    return "nbd+unix:///?socket=" + re.search(r"socket='(.*?)'", element)[1]


@expect_failure("the link of the copy's former serial number still leads to its relay")
def test_domain_element_opens_its_own_volume_after_the_renumbering(scratch_directory):
    with run_release("0.4.0", scratch_directory, **SMALL_CLUSTER) as old:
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
        copy_uri = attach_for_libvirt(new, "vm.recovered-1")

        assert copy_uri != original_uri
        data = Client(original_uri).read(0, 4)

    check_promise(data == b"real", f"the disk element of 'vm' reads {data!r}")
