"""Gateway groups and relay URIs for the tests of guest failover."""

import contextlib
import itertools
import json
import re

import pytest

from harness.api import ApiClient
from harness.cluster import BINARY, MIB
from harness.firewall import CAN_PARTITION
from harness.gateway_group import GROUP_NAME, run_load_balancer
from harness.load import run_tool
from harness.scenarios import reconfigure_nodes
from harness.waiting import wait_until

needs_root = pytest.mark.skipif(not CAN_PARTITION, reason="needs root")


def create_group(cluster, address):
    reconfigure_nodes(cluster, *cluster.get_node_names("gateway"), group=GROUP_NAME,
                      group_address=address)
    cluster.run("volume", "create", "vm", "--size", 16 * MIB)
    api = ApiClient(cluster)  # Unlike the CLI, it does not resolve or connect to `address`.
    for command, gateway in [("attach", GROUP_NAME), *(
            ("move", name) for name in reversed(cluster.get_node_names("gateway")))]:
        wait_until(lambda: api.send_request("POST", f"/v1/volumes/vm/{command}",
                                            json.dumps({"gateway": gateway})).status in (200, 204),
                   f"{gateway} has registered")


@contextlib.contextmanager
def run_routed_group(cluster):
    """Yields a function that selects the members behind the group's address."""
    def route_to(*names):
        hosts = itertools.cycle([cluster.get_nodes()[name]["host"] for name in names])
        balancer.hosts = hosts

    with run_load_balancer(cluster, ["gateway-0"]) as balancer:
        create_group(cluster, "%s:%d" % balancer.server_address)
        yield route_to


def make_relay_uri(qemu_arguments):
    export, path = (re.search(rf"{key}=([^,\s']+)", qemu_arguments)[1]
                    for key in ("export", "server.path"))
    return f"nbd+unix:///{export}?socket={path}"


def attach_through_tunnel(cluster, *arguments):
    """Returns the URI of a relay that uses only the load balancer, so it stays forwarded.

    A relay learns no gateways at an address that the cluster does not know.
    """
    uri = cluster.attach(*arguments).replace("//127.0.0.1:", "//localhost:")
    return make_relay_uri(run_tool(BINARY, "relay", "add", "--format=qemu", input=uri))
