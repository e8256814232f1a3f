"""The Unix sockets of relays and gateways."""

import os
import pwd
import re

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes
from harness.waiting import wait_until
from test_hypervisor_settings import attach_through_relay

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@needs_root
def test_repeated_attach_gives_the_socket_to_the_caller(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.create_attached_volume("vm", MIB, "--format=qemu", "--user=nobody")
    cluster.attach("vm", "--format=qemu")

    (relay,) = cluster.run_json("relay", "list")
    assert os.stat(relay["socket"]).st_uid == 0, "the previous user owns the socket"


@needs_root
def test_repeated_attach_leaves_the_socket_to_a_running_guest(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    guest = Client(attach_through_relay(cluster, "vm", "--user=nobody"))
    guest.write(0, b"before")
    (relay,) = cluster.run_json("relay", "list")

    cluster.attach("vm", "--format=qemu")
    assert os.stat(relay["socket"]).st_uid == pwd.getpwnam("nobody").pw_uid
    result = cluster.run("volume", "attach", "vm", "--format=qemu", "--user=daemon",
                         expected_status=1)
    assert "running guest" in result.stderr
    assert os.stat(relay["socket"]).st_uid == pwd.getpwnam("nobody").pw_uid
    guest.write(0, b"after")


@needs_root
def test_import_uses_a_reachable_gateway(start_cluster, relay_directory):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    config_path, socket_path = cluster.directory / "config/gateway-1.toml", relay_directory / "nbd"
    config_path.write_text(re.sub(r"(?m)^nbd_.*\n", "", config_path.read_text()))
    reconfigure_nodes(cluster, "gateway-1", nbd_address=str(socket_path))
    wait_until(lambda: str(socket_path) in cluster.run("node", "list").stdout, "it has registered")
    socket_path.unlink()  # As on another host.
    image_path = cluster.directory / "image.raw"
    image_path.write_bytes(b"i" * MIB)

    for name in ("first", "second"):
        result = cluster.run("volume", "import", image_path, name, "--timeout", 15,
                             expected_status=None)
        assert result.returncode == 0, result.stderr
