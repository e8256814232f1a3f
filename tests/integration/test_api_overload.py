"""Expensive API requests leave a node's slots and memory to the others."""

import contextlib
import json
import re
import time
from concurrent.futures import ThreadPoolExecutor

from harness.api import ApiClient
from harness.client import Client
from harness.cluster import GIB, MIB
from harness.overload import read_process_file, write_scattered_blocks
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until


def test_abandoned_diff_requests_do_not_block_the_api(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    client = Client(cluster.create_attached_volume("vm", 16 * MIB))
    cluster.run("snapshot", "create", "vm@first")
    write_scattered_blocks(client, 2000)
    cluster.run("snapshot", "create", "vm@second")
    cluster.run("volume", "detach", "vm", "--force")
    time.sleep(5)  # A destage moves the entries to pages on the storage nodes.
    cluster.kill_nodes(*cluster.get_node_names("storage"))
    api = ApiClient(cluster, "read-only")
    for _ in range(16):
        with contextlib.closing(api.create_connection()) as connection:
            connection.request("GET", "/v1/volumes/vm/snapshots/second/diff?base=vm@first",
                               headers={"Authorization": f"Bearer {api.token}"})
            time.sleep(0.2)

    wait_until(lambda: api.send_request("GET", "/v1/volumes").status == 200, "a slot is free")


def test_each_of_500_simultaneous_calls_gets_a_status(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    api = ApiClient(cluster)
    token = api.call("POST", "/v1/tokens", name="platform")["secret"]
    with contextlib.ExitStack() as stack:
        cluster.pause_nodes("metadata-1", "metadata-2")  # All calls stay in progress.
        stack.callback(cluster.resume_nodes, "metadata-1", "metadata-2")
        connections = [stack.enter_context(contextlib.closing(api.create_connection()))
                       for _ in range(500)]
        for index, connection in enumerate(connections):
            connection.request("POST", "/v1/volumes",
                               json.dumps({"name": f"vm-{index}", "size_bytes": MIB}),
                               {"Authorization": f"Bearer {token}", "Idempotency-Key": str(index)})
        cluster.resume_nodes("metadata-1", "metadata-2")
        statuses = [connection.getresponse().status for connection in connections]

    assert set(statuses) <= {204, 503}
    assert {f"vm-{index}" for index, status in enumerate(statuses) if status == 204} <= {
        volume["name"] for volume in cluster.run_json("volume", "list")}


def test_concurrent_listings_have_bounded_memory(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "--size", GIB, *(f"vm-{index}" for index in range(5000)))
    for index in range(10):
        cluster.run("snapshot", "create", "--all", f"nightly-{index}")
    api = ApiClient(cluster, "read-only")

    def get_peak_bytes():
        return int(re.search(r"VmHWM:\s*(\d+)",
                             read_process_file(cluster, "metadata-0", "status"))[1]) << 10

    initial_bytes = get_peak_bytes()
    with ThreadPoolExecutor(16) as executor:
        for response in executor.map(lambda _: api.send_request("GET", "/v1/usage?limit=1"),
                                     range(16)):
            page = json.loads(response.text)
            assert ([row["name"] for row in page["items"]], page["next"]) == (["vm-0"], "vm-0")

    growth = get_peak_bytes() - initial_bytes
    assert growth < 128 * MIB, f"16 rows took {growth // MIB} MiB"
