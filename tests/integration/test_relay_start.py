"""`relay start` returns only when the new relay listens."""

import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from harness.client import Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import TIMEOUT_SECONDS
from test_hypervisor_settings import attach_through_relay


def close_after_first_connection(listener):
    with listener, listener.accept()[0]:
        time.sleep(0.2)


def test_start_ignores_the_socket_of_a_killed_relay(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    uri = attach_through_relay(cluster, "vm")
    [relay] = cluster.run_json("relay", "list")
    os.kill(relay["pid"], signal.SIGKILL)
    os.unlink(relay["socket"])
    # `listener` represents the socket that the kernel closes only after the relay's exit.
    with socket.socket(socket.AF_UNIX) as listener, ThreadPoolExecutor() as executor:
        listener.settimeout(TIMEOUT_SECONDS)
        listener.bind(relay["socket"])
        listener.listen()
        executor.submit(close_after_first_connection, listener)
        cluster.run("relay", "start")

        assert Client(uri).read(0, 1) == b"\0"
