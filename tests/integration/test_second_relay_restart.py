"""An idle guest of a 0.2.0 relay is migrating, and its relay restarts."""

import os
import select
import signal
import subprocess

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.releases import RELEASE_DIRECTORY
from harness.scenarios import SMALL_CLUSTER
from known_issues.test_guest_failover import make_relay_uri
from test_hypervisor_settings import attach_through_relay
from test_relay_writers import read_output, restart_relay, run_guest, write_pattern
from test_replaced_relay import begin_write


@pytest.mark.previous_release
@pytest.mark.parametrize("has_other_client", [False, True])
def test_source_reconnects_after_two_relay_restarts(start_cluster, relay_directory, monkeypatch,
                                                    has_other_client):
    binary = RELEASE_DIRECTORY / "0.2.0/caldera"
    if not binary.exists():
        pytest.skip(f"{binary} does not exist")
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    arguments = subprocess.run(
        [binary, "relay", "add", "--format=qemu"], text=True,
        check=True, input=cluster.attach("vm"), stdout=subprocess.PIPE).stdout
    with run_guest(arguments.split()[1].strip("'")) as source:
        assert "wrote" in write_pattern(source, 1)
        restart_relay(cluster)
        if has_other_client:  # As `qemu-img info` is.
            Client(make_relay_uri(arguments)).handle.shutdown()
        restart_relay(cluster)
        with monkeypatch.context() as other_host:
            other_host.setenv("CALDERA_RELAY_DIRECTORY", str(relay_directory / "host"))
            destination = Client(attach_through_relay(cluster, "vm"))
            [destination_relay] = cluster.run_json("relay", "list")
        try:
            destination.read(0, 1)
            begin_write(source, 2)

            assert select.select([source.stdout], [], [], 30)[0], "the source hangs"
            assert "wrote" in read_output(source)
        finally:
            os.kill(destination_relay["pid"], signal.SIGKILL)
