"""Fills a cluster while the recorded load runs."""

import contextlib
import errno
import math
import threading
import time
from collections.abc import Iterator

from harness.cluster import MIB, Cluster
from harness.waiting import wait_until
from promises.commands import delete_volume, run_until_success
from promises.fields import BLOCK_SIZE, encode_field
from promises.history import SUCCEEDED, Interval
from promises.nbd_client import Command, NbdClient
from promises.recorder import connect_client
from promises.workload import Workload

VOLUME_NAME = "sequential"
REQUEST_SIZE = 4 * MIB
RETRY_DELAY_SECONDS = 0.1

# No write may get ENOSPC while less of the raw capacity is used.
MIN_FULL_USED_FRACTION = 0.5


def generate_data(offset: int) -> bytes:
    return b"".join(encode_field(1, block_offset // BLOCK_SIZE, BLOCK_SIZE)
                    for block_offset in range(offset, offset + REQUEST_SIZE, BLOCK_SIZE))


class SequentialWriter:
    """Each block has only one value, so the history is the number of acknowledged bytes."""

    def __init__(self, cluster: Cluster, uri: str) -> None:
        self._cluster = cluster
        self._uri = uri
        self._client: NbdClient | None = None
        self._acknowledged_size = 0

    def append_data(self) -> bool:
        """Returns False after ENOSPC."""
        offset = self._acknowledged_size
        error, _ = self._execute_request(Command.WRITE, offset, generate_data(offset))
        assert error in (SUCCEEDED, errno.ENOSPC), f"write at {offset=} failed with {error=}"
        self._acknowledged_size += REQUEST_SIZE if error == SUCCEEDED else 0
        return error == SUCCEEDED

    def verify_data(self) -> None:
        for offset in range(0, self._acknowledged_size, REQUEST_SIZE):
            error, data = self._execute_request(Command.READ, offset, b"")
            is_correct = data == generate_data(offset)
            assert is_correct, f"read at {offset=} did not return the written data: {error=}"

    def close(self) -> None:
        if self._client:
            self._client.close()
            self._client = None

    def _execute_request(self, command: Command, offset: int, payload: bytes) -> tuple[int, bytes]:
        """Returns the error number and the data. Repeats the request after a lost connection."""
        def execute_once() -> tuple[int, bytes] | None:
            try:
                self._client = self._client or connect_client(self._cluster, self._uri)
                self._client.send_request(offset, command, offset, REQUEST_SIZE, payload)
                return self._client.receive_reply()[1:]
            except OSError:
                self.close()
                return None

        return wait_until(execute_once, f"{command.name} at {offset=} is answered")


@contextlib.contextmanager
def fill_cluster(workload: Workload) -> Iterator[None]:
    """Writes a volume until ENOSPC, and continues to try during the block.

    Then it verifies and deletes that volume, after which the load must write again.
    """
    cluster = workload.cluster
    cluster.run("volume", "create", VOLUME_NAME, "--size", "1T")
    writer = SequentialWriter(cluster, run_until_success(
        cluster, "volume", "attach", VOLUME_NAME, "--gateway", workload.gateways[0]))
    shortage = Interval(time.monotonic(), math.inf)
    workload.history.space_shortages.append(shortage)
    full_event, stop_event, verified_event = (threading.Event() for _ in range(3))

    def write_and_verify() -> None:
        with contextlib.closing(writer):
            while not stop_event.is_set():
                if not writer.append_data():
                    full_event.set()
                    stop_event.wait(RETRY_DELAY_SECONDS)
            writer.verify_data()
        verified_event.set()

    def has_free_space() -> bool:
        return workload.get_used_fraction() < MIN_FULL_USED_FRACTION

    def is_full() -> bool:
        query_time = time.monotonic()
        if has_free_space():
            shortage.start_time = query_time
        return full_event.is_set()

    workload.start_thread(write_and_verify)
    try:
        workload.wait_until(is_full, "a write gets ENOSPC")
        assert not has_free_space(), f"ENOSPC at a used fraction of {workload.get_used_fraction()}"
        yield
    finally:
        stop_event.set()
    workload.wait_until(verified_event.is_set, f"{VOLUME_NAME} is read")
    delete_volume(cluster, VOLUME_NAME)
    workload.wait_until(has_free_space, f"the space of {VOLUME_NAME} is reclaimed")
    workload.wait_for_progress()
    shortage.end_time = time.monotonic()
