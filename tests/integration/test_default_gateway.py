"""Without --gateway, attach selects a gateway that the caller's host can reach."""

import tempfile
from collections.abc import Callable
from pathlib import Path

from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes

NAMES = [f"vm-{index}" for index in range(4)]


def assert_attaches_at_first_gateway(cluster: Cluster) -> None:
    attachments = cluster.run_json("volume", "attach", *NAMES)
    assert {attachment["gateway"] for attachment in attachments} == {"gateway-0"}
    for attachment in attachments:
        assert Client(attachment["uri"]).read(0, 4) == bytes(4)


def test_gateway_that_has_just_died_is_skipped(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    cluster.run("volume", "create", *NAMES, "--size", MIB)
    cluster.kill_nodes("gateway-1")

    assert_attaches_at_first_gateway(cluster)


def test_socket_of_another_host_is_skipped_or_reported(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    cluster.run("volume", "create", *NAMES, "explicit", "default", "--size", MIB)
    with tempfile.TemporaryDirectory() as directory:
        for name in cluster.get_node_names("gateway"):
            reconfigure_nodes(cluster, name, nbd_address=f"{directory}/{name}")
        Path(directory, "gateway-1").unlink()

        assert_attaches_at_first_gateway(cluster)
        assert cluster.run("volume", "attach", *NAMES).stderr == ""
        for options in (["--gateway", "gateway-1"], []):
            warning = cluster.run("volume", "attach", "explicit", *options).stderr
            assert "gateway 'gateway-1', which this host cannot reach" in warning

        Path(directory, "gateway-0").unlink()
        assert "cannot reach" in cluster.run("volume", "attach", "default").stderr
