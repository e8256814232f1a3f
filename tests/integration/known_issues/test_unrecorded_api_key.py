"""The retry of an API request whose first attempt reached no quorum."""

import contextlib
import time

import pytest

from harness.api import ApiClient
from harness.client import Client
from harness.cluster import MIB
from harness.firewall import drop_packets
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from test_delayed_api_requests import send_keyed_request
from test_unix_sockets import needs_root


@needs_root
@pytest.mark.parametrize("is_cut", [
    False,
    pytest.param(True, marks=expect_failure("no group has recorded the key"))])
def test_retried_deletion_keeps_a_later_volume(start_cluster, is_cut):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    api = ApiClient(cluster)
    with (drop_packets(cluster, ["metadata-0"], ["metadata-1", "metadata-2"]) if is_cut
          else contextlib.nullcontext()):
        time.sleep(3)
        assert send_keyed_request(api, "DELETE", "/v1/volumes/vm") == (503 if is_cut else 204)
    cluster.run("volume", "delete", "vm", "--yes", expected_status=0 if is_cut else 1)
    Client(cluster.create_attached_volume("vm", MIB)).write(0, b"data")
    cluster.run("volume", "detach", "vm", "--force")

    status = send_keyed_request(api, "DELETE", "/v1/volumes/vm")

    check_promise(cluster.run_json("volume", "list"),
                  f"the retry got {status}, and has deleted the later volume")
