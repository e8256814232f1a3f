"""Clients of a volume whose URIs name a gateway that is down, removed or reconfigured."""

import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from harness.client import Client
from harness.cluster import BINARY, MIB
from harness.device_host import create_device_host
from harness.known_issue import check_command, check_promise, expect_failure
from harness.libvirt import DAEMON_USER, run_libvirt_daemon
from harness.load import run_tool
from harness.scenarios import SMALL_CLUSTER, can_read, reconfigure_nodes, try_write
from harness.waiting import TIMEOUT_SECONDS, wait_until
from known_issues.test_guest_failover import make_relay_uri, needs_root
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


def attach_through_relay(cluster):
    return make_relay_uri(cluster.attach("vm", "--gateway=gateway-0", "--format=qemu"))


def attach_for_libvirt(cluster):
    return cluster.attach("vm", "--gateway=gateway-0", "--format=libvirt")


def wait_until_down(cluster, name):
    wait_until(lambda: any(node["name"] == name and not node["up"]
                           for node in cluster.run_json("node", "list")), f"{name} is down")


def fail_over(cluster, client):
    """Moves the volume of the relay's `client` from gateway-0, and stops that gateway."""
    client.write(0, b"before")
    cluster.run("volume", "move", "vm", "--gateway=gateway-1")
    client.write(0, b"moved")
    cluster.kill_nodes("gateway-0", signal_number=signal.SIGTERM)
    client.write(0, b"after")


@expect_failure("only an open at the attachment's gateway lets other gateways serve it")
@pytest.mark.parametrize("has_relay_before_crash", [False, True])
def test_guest_starts_if_its_gateway_dies_before_the_first_open(cluster, has_relay_before_crash):
    if has_relay_before_crash:
        uri = attach_through_relay(cluster)
    else:
        cluster.attach("vm", "--gateway=gateway-0")
    cluster.kill_nodes("gateway-0")
    wait_until_down(cluster, "gateway-0")
    if not has_relay_before_crash:
        uri = make_relay_uri(cluster.attach("vm", "--format=qemu"))

    check_promise(can_read(uri, COMMAND_TIMEOUT_SECONDS), "the guest cannot open the volume")


@expect_failure("an attach needs the node record of the attachment's gateway", is_strict=True)
def test_destination_attaches_after_the_removal_of_the_gateway(cluster):
    source = Client(attach_through_relay(cluster))
    fail_over(cluster, source)
    wait_until_down(cluster, "gateway-0")
    cluster.run("node", "remove", "gateway-0", "--force")
    source.write(0, b"removed")

    check_command(cluster.run("volume", "attach", "vm", "--format=qemu", expected_status=None))


@expect_failure("a gateway that has left the default group competes for its former volumes")
@pytest.mark.parametrize("settings", [{"group": "east", "group_address": "127.0.0.1:1"},
                                      {"nbd_tls": "required"}], ids=["group", "tls"])
def test_guest_survives_a_reconfiguration_of_the_gateway(cluster, settings):
    guest = Client(attach_through_relay(cluster))
    fail_over(cluster, guest)
    cluster.start_nodes("gateway-0")
    reconfigure_nodes(cluster, "gateway-0", **settings)
    wait_for_gateway_peers(cluster)
    guest.write(0, b"reconfigured")

    reader_uri = make_relay_uri(run_tool(
        BINARY, "relay", "add", "--format=qemu", "--authority",
        cluster.directory / "credentials/authority.crt", input=cluster.attach("vm", "--read-only")))
    check_promise(can_read(reader_uri, COMMAND_TIMEOUT_SECONDS), "a new client's handshake hangs")
    outcome = try_write(guest, COMMAND_TIMEOUT_SECONDS)
    check_promise(outcome == "ok", f"the running guest's write got {outcome}")


@needs_root
@expect_failure("the relay skips a revoked URI only if that URI's gateway answers", is_strict=True)
def test_domain_starts_beside_a_revoked_uri_after_a_failover(cluster, start_domain):
    attach_for_libvirt(cluster)
    element = attach_for_libvirt(cluster)
    cluster.run("volume", "detach", "vm", "--client", 1)
    start_domain(element).check_returncode()
    cluster.kill_nodes("gateway-0")

    check_command(start_domain(element))


@needs_root
@expect_failure("a URI counts as writable if its gateway does not answer", is_strict=True)
def test_read_only_uri_does_not_replace_that_of_a_domain(cluster, start_domain):
    element = attach_for_libvirt(cluster)
    start_domain(element).check_returncode()
    reader_uri = cluster.attach("vm", "--read-only")
    cluster.kill_nodes("gateway-0", signal_number=signal.SIGTERM)
    subprocess.run([BINARY, "relay", "add", "--format=qemu", "--user", DAEMON_USER], text=True,
                   input=reader_uri, timeout=TIMEOUT_SECONDS)  # A refusal is a valid fix.
    cluster.start_nodes("gateway-0")
    wait_for_gateway_peers(cluster)

    check_command(start_domain(element))


@needs_root
@expect_failure("a new device knows only the gateway of its URI", is_strict=True)
def test_destination_adds_its_device_after_a_failover(cluster, host):
    """`device add` is the command of the OpenStack connector's connect_volume()."""
    source_uri = cluster.attach("vm", "--gateway=gateway-0")
    host.run(f"echo '{source_uri}' | caldera device add vm; {format_write('before')}")
    cluster.kill_nodes("gateway-0")
    host.run(format_write("after"))

    errors = host.run(f"echo '{cluster.attach('vm')}' | caldera device add destination "
                      f"--timeout {COMMAND_TIMEOUT_SECONDS} 2>errors >/dev/null || cat errors")

    check_promise(not errors, errors)
