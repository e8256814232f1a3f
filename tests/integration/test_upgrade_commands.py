"""The manual's commands and unit settings for an upgrade, under systemd."""

import os
import re

import pytest

from harness.cluster import REPOSITORY_DIRECTORY, run_caldera
from harness.systemd_guest import install_package, run_under_systemd

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="dpkg and useradd need root")

SOCKET_PATH = "/run/caldera/gateway-0/nbd.sock"
ROLES = ("storage", "metadata", "gateway", "worker")
UNITS = " ".join(f"caldera-{role}@{role}-0" for role in ROLES)
INVENTORY = [*(f"storage-{index} storage 127.1.1.{index + 1}:7400 disk_size=32M"
               for index in range(11)),
             *(f"metadata-{index} metadata 127.1.0.{index + 1}:7400" for index in range(3)),
             f"gateway-0 gateway 127.1.2.1:7400 write_buffer_size=32M nbd_address={SOCKET_PATH}",
             "worker-0 worker 127.1.2.2:7400"]
SCRIPT = f"""
install -m 400 -o caldera /cluster/hosts/*/* /etc/caldera/
systemctl enable --quiet --now {UNITS}
echo '[Service]
{{settings}}' | install -D /dev/stdin /etc/systemd/system/caldera-gateway@.service.d/group.conf
systemctl daemon-reload
{{commands}}
until [[ -S {SOCKET_PATH} ]] || ! systemctl --quiet is-active caldera-gateway@gateway-0; do
  sleep 0.2
done
echo states: $(systemctl is-active {UNITS}).
stat --format 'socket group: %G.' {SOCKET_PATH}
sleep 1  # The serial port is buffered.
"""


def test_every_node_runs_after_the_restart_of_a_host(scratch_directory):
    manual = (REPOSITORY_DIRECTORY / "docs/upgrades.md").read_text()
    commands = re.findall(r"(?m)^systemctl .*", manual)
    settings = re.findall(r"`(Group=\S+)`", (REPOSITORY_DIRECTORY / "CHANGELOG.md").read_text())
    assert commands and settings
    root = install_package(scratch_directory)
    with (root / "etc/group").open("a") as groups:
        groups.write("libvirt-qemu:x:64055:\n")
    (root / "inventory").write_text("\n".join(INVENTORY))
    run_caldera("cluster", "init", root / "inventory", "--dir", root / "cluster")

    output = run_under_systemd(
        root, SCRIPT.format(settings=settings[0], commands="\n".join(commands)))

    assert "states: active active active active." in output
    assert "socket group: libvirt-qemu." in output
