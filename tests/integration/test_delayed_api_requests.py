"""API requests that wait at their node for an operation slot, or that their client abandons."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from harness.api import ApiClient
from harness.client import Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER

MAX_OPERATION_COUNT = 16


def send_keyed_request(api, method, path):
    headers = {"Authorization": f"Bearer {api.token}", "Idempotency-Key": "key"}
    return api.send_request(method, path, headers=headers).status


@contextlib.contextmanager
def occupy_operation_slots(cluster):
    """The requests end when the `with` statement restarts the worker that they await."""
    api = ApiClient(cluster, "read-only")
    cluster.kill_nodes("worker-0")
    time.sleep(4)
    with ThreadPoolExecutor(MAX_OPERATION_COUNT) as executor:
        for _ in range(MAX_OPERATION_COUNT):
            executor.submit(api.send_request, "GET", "/v1/nodes/worker-0/wait")
        time.sleep(2)
        yield
        cluster.start_nodes("worker-0")


def test_queued_rollback_keeps_the_writes_of_a_later_attach(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    cluster.run("snapshot", "create", "vm@empty")
    with ThreadPoolExecutor() as executor, occupy_operation_slots(cluster):
        rollback = executor.submit(send_keyed_request, ApiClient(cluster), "POST",
                                   "/v1/volumes/vm/snapshots/empty/rollback")
        time.sleep(3)
        assert any("rollback" in path.read_text() for path in cluster.directory.rglob("*audit*"))
        Client(cluster.attach("vm")).write(0, b"data")
        cluster.run("volume", "detach", "vm", "--force")

    assert Client(cluster.attach("vm")).read(0, 4) == b"data"
    assert rollback.result() == 409


def test_abandoned_checks_do_not_block_the_api(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    api = ApiClient(cluster, "read-only")
    cluster.kill_nodes("metadata-1", "metadata-2")
    for _ in range(MAX_OPERATION_COUNT):
        with contextlib.closing(api.create_connection()) as connection:
            connection.request("GET", "/v1/check?timeout_seconds=3600",
                               headers={"Authorization": f"Bearer {api.token}"})
            time.sleep(0.2)
    time.sleep(20)

    response = api.send_request("GET", "/v1/status")

    assert response.status == 200, response.text
