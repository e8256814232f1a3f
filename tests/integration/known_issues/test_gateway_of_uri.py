"""Clients of a volume whose URIs name a gateway that is down."""

import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from harness.cluster import MIB
from harness.device_host import create_device_host
from harness.known_issue import check_promise, expect_failure
from harness.libvirt import run_libvirt_daemon
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import TIMEOUT_SECONDS, wait_until
from known_issues.test_guest_failover import needs_root
from test_mapped_devices import format_write

COMMAND_TIMEOUT_SECONDS = 15


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 3})
    cluster.run("volume", "create", "vm", "--size", 16 * MIB)
    wait_for_gateway_peers(cluster)
    return cluster


@pytest.fixture
def host(cluster, scratch_directory):
    with create_device_host(scratch_directory, cluster) as host:
        host.start()
        yield host


@pytest.fixture
def start_domain():
    """A function that starts and destroys a domain with a disk element, and returns the result."""
    def start_with_element(element):
        path = Path(directory, "domain.xml")
        path.write_text(f"""<domain type='qemu'><name>guest</name><memory>65536</memory>
            <os><type arch='x86_64'>hvm</type></os><devices>{element}</devices></domain>""")
        result = subprocess.run(["virsh", "--connect", uri, "create", path], text=True,
                                capture_output=True, timeout=TIMEOUT_SECONDS)
        subprocess.run(["virsh", "--connect", uri, "destroy", "guest"], capture_output=True)
        return result

    with tempfile.TemporaryDirectory() as directory, run_libvirt_daemon(Path(directory)) as uri:
        yield start_with_element


def wait_for_gateway_peers(cluster):
    cluster.run("node", "wait", *cluster.get_node_names("gateway"))
    time.sleep(3)  # Three heartbeat intervals, after which each gateway knows the others.


def attach_for_libvirt(cluster):
    return cluster.attach("vm", "--gateway=gateway-0", "--format=libvirt")


def wait_until_down(cluster, name):
    wait_until(lambda: any(node["name"] == name and not node["up"]
                           for node in cluster.run_json("node", "list")), f"{name} is down")


@needs_root
@expect_failure("a new device knows only the gateway of its URI", is_strict=True)
def test_destination_adds_its_device_after_a_failover(cluster, host):
    """The command is the manual's, which has no --failover-address."""
    source_uri = cluster.attach("vm", "--gateway=gateway-0")
    host.run(f"echo '{source_uri}' | caldera device add vm; {format_write('before')}")
    cluster.kill_nodes("gateway-0")
    host.run(format_write("after"))

    errors = host.run(f"echo '{cluster.attach('vm')}' | caldera device add destination "
                      f"--timeout {COMMAND_TIMEOUT_SECONDS} 2>errors >/dev/null || cat errors")

    check_promise(not errors, errors)
