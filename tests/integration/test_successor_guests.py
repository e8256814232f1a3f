"""Steps that a relay refuses while a guest with a later URI is connected and has not written."""

import subprocess

from harness.client import Client
from harness.cluster import MIB
from harness.qemu_process import run_qemu
from harness.scenarios import SMALL_CLUSTER
from test_relay_writers import restart_relay, run_guest, write_pattern
from test_replaced_relay import attach_for_qemu


def test_migration_back_without_a_new_attach_fails_before_the_guest_has_written(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    first_host = attach_for_qemu(cluster)
    with run_guest(first_host) as guest:
        assert "wrote" in write_pattern(guest, 1)
    with run_qemu(cluster.attach("vm", "--format=qemu")) as second_host:
        assert "read 4096" in second_host.run_io("read 0 4k")
        # QEMU repeats a refused handshake until its open-timeout expires.
        options = first_host.replace("open-timeout=60", "open-timeout=5")
        result = subprocess.run(["qemu-io", "--image-opts", options, "-c", "read 0 4k"],
                                capture_output=True, text=True)

        assert result.returncode == 1 and "caldera volume attach" in result.stderr
        assert "wrote" in second_host.run_io("write 0 4k")
    with run_guest(attach_for_qemu(cluster)) as guest:
        assert "wrote" in write_pattern(guest, 3)


def test_source_reconnects_while_its_destination_waits(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_guest(attach_for_qemu(cluster)) as source:
        assert "wrote" in write_pattern(source, 1)
        with run_qemu(cluster.attach("vm", "--format=qemu")) as destination:
            restart_relay(cluster)
            assert "read 4096" in destination.run_io("read 0 4k")

            assert "wrote" in write_pattern(source, 2)


def test_resize_is_refused_while_a_destination_waits(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", 16 * MIB)
    with (run_qemu(cluster.attach("vm", "--format=qemu")) as source,
          run_qemu(cluster.attach("vm", "--format=qemu") + " -incoming defer") as destination):
        cluster.run("volume", "resize", "vm", "--size", 32 * MIB)
        result = cluster.run("guest", "resize", "--qmp", source.qmp_path, expected_status=1)
        assert "migration" in result.stderr
        assert "wrote" not in source.run_io("write -P 7 24M 4k")
        assert "wrote" in source.run_io("write 0 4k")
        source.start_slow_migration(destination)
        source.finish_migration(destination)

        cluster.run("guest", "resize", "--qmp", destination.qmp_path)
        assert "wrote" in destination.run_io("write -P 7 24M 4k")
    assert Client(cluster.attach("vm")).read(24 * MIB, 1) == b"\7"


def test_resize_of_a_guest_that_has_not_written_is_refused_while_a_destination_waits(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    Client(cluster.create_attached_volume("vm", 16 * MIB)).write(0, b"on an earlier host")
    with (run_qemu(cluster.attach("vm", "--format=qemu")) as source,
          run_qemu(cluster.attach("vm", "--format=qemu") + " -incoming defer") as destination):
        cluster.run("volume", "resize", "vm", "--size", 32 * MIB)
        result = cluster.run("guest", "resize", "--qmp", source.qmp_path, expected_status=1)
        assert "migration" in result.stderr
        source.start_slow_migration(destination)
        source.finish_migration(destination)

        cluster.run("guest", "resize", "--qmp", destination.qmp_path)
        assert "wrote" in destination.run_io("write -P 7 24M 4k")
