"""A peer without credentials does not keep others from a listener."""

import contextlib
import resource
import socket

from harness.api import API_PORT, ApiClient
from harness.scenarios import SMALL_CLUSTER

MAX_CONNECTION_COUNT = 1024  # Of the HTTPS listener.


@contextlib.contextmanager
def open_idle_connections(address, count):
    with contextlib.ExitStack() as stack:
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
        for _ in range(count):
            stack.enter_context(socket.create_connection(address, source_address=("127.0.0.2", 0)))
        yield


def test_idle_connections_of_one_host_leave_a_slot_for_another(start_cluster):
    api = ApiClient(start_cluster(**SMALL_CLUSTER))
    with open_idle_connections((api.host, API_PORT), MAX_CONNECTION_COUNT + 16):
        assert api.send_request("GET", "/v1/volumes").status == 200
