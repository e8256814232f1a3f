"""The address in the URIs of a gateway group."""

from urllib.parse import urlsplit

from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes
from harness.waiting import wait_until
from known_issues.test_guest_failover import create_group


def test_group_uri_has_the_address_of_the_running_members(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    host = cluster.get_nodes()["gateway-1"]["host"]
    create_group(cluster, f"{host}:20001")
    cluster.kill_nodes("gateway-0")
    reconfigure_nodes(cluster, "gateway-1", group_address=f"{host}:20002")
    wait_until(lambda: [node["name"] for node in cluster.run_json("node", "list")
                        if not node["up"]] == ["gateway-0"], "gateway-0 counts as down")

    assert urlsplit(cluster.attach("vm")).port == 20002, "the URI has the old address"
