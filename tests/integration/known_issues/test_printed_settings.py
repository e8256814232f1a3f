"""The printed settings identify an attachment, because a URI does not identify its volume."""

import pytest

from harness.known_issue import check_promise, expect_failure
from test_guest_ownership import cluster

__all__ = ["cluster"]  # A fixture.


@expect_failure("the name of a relay contains the number of its attachment")
def test_element_stays_valid_after_a_rollback(cluster):
    element = cluster.attach("vm", "--format=libvirt")
    cluster.run("snapshot", "create", "vm@first")
    cluster.run("volume", "detach", "vm")
    cluster.run("snapshot", "rollback", "vm@first", "--yes")

    check_promise(cluster.attach("vm", "--format=libvirt") == element, "the element has changed")


@expect_failure("a serial number must not change with the attachment")
@pytest.mark.parametrize("settings_format, text", [("qemu", "serial="), ("libvirt", "<serial>")])
def test_disk_has_a_serial_number(cluster, settings_format, text):
    settings = cluster.attach("vm", "--format", settings_format)

    check_promise(text in settings, settings)
