"""A migration completes although the source has reconnected after the destination connected."""

import signal
import tempfile
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from harness.cluster import GIB, MIB
from harness.gateway_group import GROUP_NAME, NBD_PORT, find_holder
from harness.hypervisor import Hypervisor
from test_virtual_machine import hypervisor

__all__ = ["hypervisor"]  # A fixture.


@pytest.mark.parametrize("attaches_separately", [False, True])
def test_migration_survives_gateway_faults(hypervisor: Hypervisor,
                                           attaches_separately: bool) -> None:
    cluster = hypervisor.cluster
    socket_directory = hypervisor.stack.enter_context(tempfile.TemporaryDirectory())

    def attach_volume() -> str:
        return urlsplit(cluster.attach("vm", "--gateway", GROUP_NAME)).path[1:]

    def start_guest(member: str, *arguments: str):
        """Connects without a relay, and as if the group's address led to `member`."""
        export = attach_volume() if attaches_separately else common_export
        host = cluster.get_nodes()[member]["host"]
        return hypervisor.run_qemu(
            f"-drive if=virtio,driver=nbd,server.type=inet,server.host={host},"
            f"server.port={NBD_PORT},export={export},reconnect-delay=86400", *arguments)

    common_export = attach_volume()
    cluster.run("volume", "move", "vm", "--gateway", "gateway-0")
    source = start_guest("gateway-1")
    source.wait_for_commits()

    # A member that forwards only the source's connection stops first, and then the holder dies.
    for source_member, destination_member, signal_number in [
            ("gateway-1", "gateway-0", signal.SIGTERM), ("gateway-0", "gateway-2", signal.SIGKILL)]:
        socket_path = Path(socket_directory, destination_member)
        destination = start_guest(destination_member, "-incoming", f"unix:{socket_path}")
        source.start_migration(socket_path, MIB)
        cluster.send_signal([source_member], signal_number)
        source.wait_until(lambda: not cluster.get_nodes()[source_member]["pid"], "the member exits")
        cluster.start_nodes(source_member)
        source.wait_for_commits()
        source.set_migration_bandwidth(GIB)
        source.wait_for_migration_status("completed")
        if attaches_separately:
            last_client = cluster.run_json("volume", "info", "vm")["clients"][-1]["client"]
            cluster.run("volume", "handover", "vm", "--client", last_client)
        hypervisor.check_snapshot(destination, f"vm@{destination_member}")
        previous_source, source = source, destination

    if attaches_separately:
        # A source that is resumed by mistake reconnects last, and still must not modify the disk.
        holder = find_holder(cluster, "vm")
        cluster.kill_nodes(holder)
        cluster.start_nodes(holder)
        source.wait_for_commits()
        previous_source.run_monitor_command("cont")
        previous_source.wait_until(lambda: "I/O error" in previous_source.read_console(),
                                   "the previous source's writes fail")
        hypervisor.check_snapshot(source, "vm@failover")
