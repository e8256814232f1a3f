"""A peer without credentials does not keep others from the API."""

import contextlib
import resource
import socket

from harness.api import API_PORT, ApiClient
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER

MAX_CONNECTION_COUNT = 1024  # Of the HTTPS listener.


@expect_failure("the limit of connections is not for each peer")
def test_idle_connections_of_one_host_leave_a_slot_for_another(start_cluster):
    api = ApiClient(start_cluster(**SMALL_CLUSTER))
    with contextlib.ExitStack() as stack:
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
        for _ in range(MAX_CONNECTION_COUNT + 16):
            stack.enter_context(socket.create_connection((api.host, API_PORT),
                                                         source_address=("127.0.0.2", 0)))
        try:
            outcome = api.send_request("GET", "/v1/volumes").status
        except OSError as error:
            outcome = error

    check_promise(outcome == 200, f"a request with a valid token got {outcome!r}")
