"""What the soak scripts share."""

import contextlib
import time

from harness.metadata_node import run_extra_metadata_node
from harness.waiting import wait_until

SHARD_NAMES = [f"metadata-{index}" for index in (3, 4, 5)]
SHARD_1, SHARD_2 = ("--for-gateway", "gateway-0"), ("--for-gateway", "gateway-1")
START_TIME = time.monotonic()


def log_message(*values):
    print(time.strftime("%T") + f"{time.time() % 1:.3f}"[1:], *values, flush=True)


def assert_true(condition, message):
    assert condition, message


@contextlib.contextmanager
def run_shard_nodes(cluster, names=SHARD_NAMES, first_index=0):
    """Runs further metadata nodes, and sends them SIGKILL on exit."""

    def count_starts():
        return sum(text.count("metadata node started") for text in cluster.read_logs().values())

    expected_count = count_starts() + len(names)
    with contextlib.ExitStack() as stack:
        processes = [
            stack.enter_context(run_extra_metadata_node(cluster, name, first_index + index))
            for index, name in enumerate(names)
        ]
        wait_until(lambda: count_starts() >= expected_count, "the nodes listen")
        yield processes
        for process in processes:
            process.kill()


def add_second_shard(cluster):
    wait_until(lambda: len(cluster.run_json("metadata", "list")) == 6, "the nodes register")
    cluster.run("metadata", "add-shards", "--total", 2, "--wait")


def log_status(cluster):
    status = cluster.get_status()
    log_message("status", status["health"], status["problems"], status["warnings"])
