"""A direct owner whose connection a TCP proxy closes."""

from urllib.parse import urlsplit

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.relay_proxy import run_proxy
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import TIMEOUT_SECONDS, wait_until


@expect_failure("the gateway cannot distinguish a proxy's close from a crash", is_strict=True)
def test_owner_keeps_the_lock_after_a_proxy_closes_its_connection(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", MIB)
    with run_proxy(cluster) as proxy:
        owner = Client("nbd://%s:%d%s" % (*proxy.server_address, urlsplit(uri).path))
        owner.write(0, b"owner")
        proxy.drop_connections()
        wait_until(lambda: "disconnected" in cluster.run("volume", "info", "vm").stdout,
                   "the gateway has reported the close")

    outcome = try_write(Client(cluster.attach("vm")), TIMEOUT_SECONDS)

    check_promise(outcome != "ok", "a later client has fenced the owner")
    assert try_write(Client(uri), TIMEOUT_SECONDS) == "ok"
