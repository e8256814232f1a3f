"""The commands for a mapped device find its gateway, and leave it able to reach one."""

import json
import os
import shlex
from collections.abc import Callable
from pathlib import Path

import pytest

from harness.cluster import MIB, Cluster, run_caldera
from harness.device_host import DeviceHost, create_device_host
from harness.gateway_group import find_holder
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_mapped_devices import format_write, get_clients, read_text

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="dpkg and virtiofsd need root")


def check_stale_authority_is_ignored(cluster: Cluster, host: DeviceHost, directory: Path) -> None:
    run_caldera("credentials", "create", "client", "--dir", directory / "stale")
    host.run(f"echo {shlex.quote((directory / 'stale/authority.crt').read_text())} >stale.crt")
    uri = cluster.attach("vm", "--gateway", "gateway-0")
    for authority_path in ("credentials/authority.crt", "stale.crt"):
        host.run(f"echo {shlex.quote(uri)} | caldera device add vm --authority {authority_path}")
    cluster.restart_gateways()
    host.run(format_write("first"))


def check_commands_outlast_the_gateway_of_the_uri(cluster: Cluster, host: DeviceHost) -> None:
    wait_until(lambda: read_text(host) and len(host.run(
        "cat /var/lib/caldera-relay/*.gateways", None).split()) == 2, "the relay knows both")
    cluster.kill_nodes("gateway-0")
    host.run(format_write("second"))
    assert find_holder(cluster, "vm") == "gateway-1"
    cluster.attach("vm")  # Keeps the attachment, whose URIs name the dead gateway.

    host.run("caldera volume map vm; caldera volume unmap vm; caldera volume map vm")

    assert read_text(host) == "second"
    assert len(get_clients(cluster)) == 2

    [attachment] = json.loads(cluster.attach("vm", "--read-only", "--json"))
    [address] = attachment["failover_addresses"]
    host.run(f"echo {shlex.quote(attachment['uri'])} | caldera device add reader "
             f"--authority credentials/authority.crt --failover-address {address}")
    host.run("caldera device remove reader")

    cluster.run("volume", "detach", "vm", "--force")
    host.run("caldera volume unmap vm")  # Only gateway-1 can confirm the revocation.
    cluster.start_nodes("gateway-0")


def test_device_keeps_its_gateways(start_cluster: Callable[..., Cluster],
                                   scratch_directory: Path) -> None:
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    for name in cluster.get_node_names("gateway"):
        cluster.set_config_value(name, "nbd_tls", "required")
    cluster.restart_gateways()
    cluster.run("volume", "create", "vm", "--size", MIB)
    wait_until(lambda: cluster.attach("vm", "--gateway", "gateway-0", "--force").startswith("nbds"),
               "the cluster knows that the gateway requires TLS")
    cluster.run("volume", "detach", "vm")
    with create_device_host(scratch_directory, cluster) as host:
        host.start()
        check_stale_authority_is_ignored(cluster, host, scratch_directory)
        check_commands_outlast_the_gateway_of_the_uri(cluster, host)
