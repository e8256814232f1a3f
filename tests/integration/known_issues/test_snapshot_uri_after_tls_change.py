"""The holder of a snapshot, and the gateway of its URIs, differ in `nbd_tls`."""

from urllib.parse import urlsplit

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from test_uri_gateway import enable_tls


@expect_failure("attach_snapshots() does not know the holder", is_strict=True)
def test_new_uri_of_a_snapshot_reaches_its_holder(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    cluster.run("volume", "create", "vm", "--size", MIB)
    cluster.run("snapshot", "create", "vm@base")
    [attachment] = cluster.run_json("snapshot", "attach", "vm@base", "--gateway", "gateway-0")
    [address] = attachment["failover_addresses"]
    reader = Client(urlsplit(attachment["uri"])._replace(netloc=address).geturl())  # As a relay.
    enable_tls(cluster, "gateway-0")

    [attachment] = cluster.run_json("snapshot", "attach", "vm@base")

    assert reader.read(0, 1) == b"\0"
    check_promise(urlsplit(attachment["uri"]).netloc == address,
                  "the URI names a gateway that cannot forward to the holder")
