"""A volume's libvirt element and serial number outlive its attachments."""

import re

import pytest

from harness.cluster import BINARY, MIB
from harness.load import run_tool
from harness.relay import get_relay, kill_relay, run_guest, write_in_new_process, write_pattern
from test_guest_ownership import cluster

__all__ = ["cluster"]  # A fixture.


def find_socket_path(element: str) -> str:
    return re.findall("socket='(.*)'", element)[0]


def write_through_element(element: str) -> str:
    return write_in_new_process(f"nbd+unix:///?socket={find_socket_path(element)}", 1)


def test_element_stays_valid_after_a_rollback(cluster):
    element = cluster.attach("vm", "--format=libvirt")
    cluster.run("snapshot", "create", "vm@first")
    cluster.run("volume", "detach", "vm")
    cluster.run("snapshot", "rollback", "vm@first", "--yes")

    assert run_tool(BINARY, "relay", "add", "--format=libvirt",
                    input=cluster.attach("vm")).strip() == element
    assert "wrote" in write_through_element(element)


@pytest.mark.parametrize("settings_format, prefix", [("qemu", "serial="), ("libvirt", "<serial>")])
def test_serial_number_identifies_the_volume(cluster, settings_format, prefix):
    def attach_and_find_serial(*arguments: str) -> str:
        settings = cluster.attach(*arguments, "--format", settings_format)
        return re.findall(prefix + r"(\w{20})\b", settings)[0]

    serial = attach_and_find_serial("vm")
    cluster.run("volume", "rename", "vm", "renamed")
    cluster.run("volume", "create", "vm", "--size", MIB)

    assert attach_and_find_serial("renamed", "--force") == serial
    assert attach_and_find_serial("vm") != serial


@pytest.mark.parametrize("is_relay_removed", [False, True])
def test_revoked_guest_does_not_reach_the_next_attachment(cluster, is_relay_removed):
    element = cluster.attach("vm", "--format=libvirt")
    with run_guest(f"driver=nbd,server.type=unix,server.path={find_socket_path(element)}") as guest:
        assert "wrote" in write_pattern(guest, 1)
        cluster.run("volume", "detach", "vm", "--force")
        kill_relay(cluster, kills_store=True)
        if is_relay_removed:
            cluster.run("relay", "remove", get_relay(cluster)["name"], "--force")

        result = cluster.run("volume", "attach", "vm", "--format=libvirt")
        assert "previous relay" in result.stderr
        assert "wrote" not in write_pattern(guest, 2)
        assert "wrote" in write_through_element(result.stdout)

    assert cluster.attach("vm", "--format=libvirt") == element
    assert "wrote" in write_through_element(element)
