"""Guests and relays of release 0.3.0 during an upgrade, in each order of its steps."""

import shlex
import signal
import subprocess
from pathlib import Path

import pytest

from harness.client import Client, expect_nbd_error
from harness.cluster import MIB, Cluster
from harness.gateway_group import NBD_PORT, find_holder
from harness.relay import (attach_for_qemu, begin_write, get_relay, has_output, pause_process,
                           read_output, restart_relay, run_guest, run_io, write_pattern)
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_resent_writes import run_separate_relay

pytestmark = pytest.mark.previous_release

CLUSTER_STEPS = ("storage", "metadata", "worker", "gateway", "finalize")


def upgrade_cluster(cluster, steps=CLUSTER_STEPS):
    for step in steps:
        if step == "relay":
            cluster.run("relay", "restart")
        elif step == "finalize":
            cluster.run("cluster", "finalize-upgrade", "--yes")
        else:
            names = cluster.get_node_names(step)
            cluster.kill_nodes(*names, signal_number=signal.SIGTERM)
            cluster.start_nodes(*names)
            cluster.run("node", "wait", *names)


@pytest.fixture
def old_cluster(scratch_directory):
    with run_release("0.3.0", scratch_directory, **SMALL_CLUSTER) as cluster:
        cluster.run("volume", "create", "vm", "--size", MIB)
        yield cluster


@pytest.mark.parametrize("relay_step_index", [0, 4, 5])
def test_writer_and_displaced_guest_keep_their_roles(old_cluster, relay_step_index):
    cluster, options = Cluster(old_cluster.directory), attach_for_qemu(old_cluster)
    steps = [*CLUSTER_STEPS[:relay_step_index], "relay", *CLUSTER_STEPS[relay_step_index:]]
    with (run_guest(options) as displaced, run_guest(options) as writer,
          run_guest(attach_for_qemu(old_cluster)) as destination):
        assert "wrote" in write_pattern(displaced, 1)
        assert "wrote" in write_pattern(writer, 2)
        for pattern, step in enumerate(steps, 3):
            upgrade_cluster(cluster, [step])
            assert "not permitted" in write_pattern(displaced, 1), step
            assert "wrote" in write_pattern(writer, pattern), step
            assert "fail" not in run_io(destination, f"read -P {pattern} 0 4k"), step
        begin_write(destination, 20)
        assert not has_output(destination, 1)
        writer.kill()
        assert "wrote" in read_output(destination)


@pytest.mark.parametrize("is_relay_upgraded", [False, True])
def test_first_write_waits_for_the_upgrade_of_its_gateway(old_cluster, is_relay_upgraded):
    cluster = Cluster(old_cluster.directory)
    relay_cluster = cluster if is_relay_upgraded else old_cluster
    with run_guest(attach_for_qemu(relay_cluster)) as source:
        assert "wrote" in write_pattern(source, 1)
    with run_guest(attach_for_qemu(relay_cluster)) as destination:
        cluster.kill_nodes("gateway-0", signal_number=signal.SIGTERM)
        begin_write(destination, 2)
        assert not has_output(destination, 1)
        cluster.start_nodes("gateway-0")
        assert "wrote" in read_output(destination)


@pytest.mark.parametrize("is_relay_upgraded", [False, True])
def test_resumed_source_fences_a_write_that_awaited_the_upgrade(old_cluster, is_relay_upgraded):
    cluster = Cluster(old_cluster.directory)
    relay_cluster = cluster if is_relay_upgraded else old_cluster
    source_uri = old_cluster.attach("vm")
    Client(source_uri).write(0, b"before")
    with run_guest(attach_for_qemu(relay_cluster)) as destination:
        cluster.kill_nodes("gateway-0", signal_number=signal.SIGTERM)
        begin_write(destination, 2)
        assert not has_output(destination, 1)
        with pause_process(get_relay(cluster)["pid"]):
            cluster.start_nodes("gateway-0")
            source = Client(source_uri)
            source.write(0, b"source")
        wait_until(lambda: "write waits for the owner" in cluster.read_logs()["gateway-0"],
                   "the destination waits")
        assert source.read(0, 6) == b"source"
        source.write(0, b"later!")
        assert "not permitted" in read_output(destination)
        assert source.read(0, 6) == b"later!"


@pytest.mark.parametrize("is_idle, steps", [(False, ("relay", "finalize")),
                                            (True, ("finalize", "relay"))])
def test_inherited_writer_fails_over(scratch_directory, is_idle, steps):
    with run_release("0.3.0", scratch_directory, **SMALL_CLUSTER | {"gateways": 2}) as old_cluster:
        old_cluster.run("volume", "create", "vm", "--size", MIB)
        old_cluster.attach("vm", "--gateway", "gateway-0")
        cluster = Cluster(old_cluster.directory)
        with run_guest(attach_for_qemu(old_cluster)) as writer:
            assert "wrote" in write_pattern(writer, 1)
            upgrade_cluster(cluster, CLUSTER_STEPS[:-1])
            command = "read -P 1 0 4k" if is_idle else "write -P 1 0 4k"
            for step in steps:
                upgrade_cluster(cluster, [step])
                assert "fail" not in run_io(writer, command), step
            path = Path(get_relay(cluster)["socket"]).with_suffix(".gateways")
            address = f"{cluster.get_nodes()['gateway-1']['host']}:{NBD_PORT}"
            wait_until(lambda: run_io(writer, command) and path.exists()
                       and address in path.read_text().split(), "the relay knows gateway-1")
            assert "fail" not in run_io(writer, command)
            cluster.kill_nodes("gateway-0")

            assert "wrote" in write_pattern(writer, 2)
            assert find_holder(cluster, "vm") == "gateway-1"


@pytest.mark.parametrize("kills_store", [False, True])
def test_idle_inherited_writer_stays_the_owner_across_two_restarts(old_cluster, kills_store):
    cluster, options = Cluster(old_cluster.directory), attach_for_qemu(old_cluster)
    with run_guest(options) as writer:
        assert "wrote" in write_pattern(writer, 1)
        upgrade_cluster(cluster, [*CLUSTER_STEPS, "relay"])
        with run_separate_relay(cluster, cluster.attach("vm")) as destination_uri:
            destination = Client(destination_uri)
            with run_guest(options) as reader:
                assert "fail" not in run_io(reader, "read -P 1 0 4k")
                restart_relay(cluster, kills_store)
            assert "wrote" in write_pattern(writer, 2)
            cookie = destination.begin_write(0, b"destination")
            assert not destination.poll_reply(cookie, 1)
            writer.kill()
            destination.wait_for_reply(cookie)


def test_guest_does_not_start_with_displaced_settings_before_finalization(old_cluster):
    """A migration to such a host then fails before the source has stopped."""
    cluster = Cluster(old_cluster.directory)
    upgrade_cluster(cluster, CLUSTER_STEPS[:-1])
    arguments = shlex.split(cluster.attach("vm", "--format=qemu"))
    libvirt_uri = f"nbd+unix:///?socket={get_relay(cluster)['socket']}"
    reader = Client(libvirt_uri)
    with run_guest(arguments[1]) as source:
        assert "wrote" in write_pattern(source, 1)
    other_host = Client(cluster.attach("vm"))
    other_host.write(0, b"another host")

    result = subprocess.run(["qemu-system-x86_64", "-nodefaults", "-display", "none", "-monitor",
                             "stdio", "-incoming", "defer", *arguments],
                            input="quit\n", text=True, capture_output=True)
    assert result.returncode == 1 and "caldera volume attach" in result.stderr
    other_host.write(0, b"another host")
    other_host.handle.shutdown()

    cluster.attach("vm", "--format=libvirt")
    with expect_nbd_error("EPERM"):
        reader.write(0, b"displaced")
    with expect_nbd_error("EPERM"):
        Client(libvirt_uri).write(0, b"displaced")  # The process of `reader` keeps its URI.
    writes = [f"--cmd=aio_write -P 7 {offset} 512" for offset in range(0, MIB, 65536)]
    subprocess.run(["qemu-io", "-f", "raw", *writes, "--cmd=aio_flush", libvirt_uri], check=True)
    for offset in range(0, MIB, 65536):
        assert reader.read(offset, 512) == b"\7" * 512


def test_guest_continues_after_the_return_of_its_relay(old_cluster):
    with run_guest(attach_for_qemu(old_cluster)) as guest:
        assert "wrote" in write_pattern(guest, 1)
        Cluster(old_cluster.directory).run("relay", "restart")
        assert "wrote" in write_pattern(guest, 2)

        restart_relay(old_cluster)

        assert "wrote" in write_pattern(guest, 3)
