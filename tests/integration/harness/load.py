"""Standard tools and background load."""

import contextlib
import json
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.client import ModelClient
from harness.cluster import Cluster, run_caldera
from harness.waiting import TIMEOUT_SECONDS


def run_tool(*arguments: object, **options: Any) -> str:
    """Returns the stdout of a command that must succeed."""
    result = subprocess.run(list(map(str, arguments)), text=True, capture_output=True,
                            timeout=2 * TIMEOUT_SECONDS, **options)
    assert result.returncode == 0, f"{arguments}:\n{result.stdout}{result.stderr}"
    return result.stdout


def run_bench(uris: list[str], *options: object) -> dict[str, Any]:
    """Returns the figures of `caldera bench`, which fails on any error or wrong read."""
    result = run_caldera("bench", *uris, "--yes", "--warmup=0", "--threads=2", *options, "--json")
    return json.loads(result.stdout)[0]


@contextlib.contextmanager
def repeat_in_background(step: Callable[[], object]) -> Iterator[None]:
    """Calls `step` on another thread until the block ends, and then raises its exception."""
    is_stopping = threading.Event()

    def repeat_step() -> None:
        step()
        while not is_stopping.is_set():
            step()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_step)
        try:
            yield
        finally:
            is_stopping.set()
        future.result()


def create_populated_volume(cluster: Cluster, name: str = "vm", size: str = "32M") -> ModelClient:
    """The volume is on gateway-0, and has data both in chunks and in the journal."""
    volume = ModelClient(cluster.create_attached_volume(name, size, "--gateway", "gateway-0"))
    volume.fill()
    volume.modify(200)
    return volume


def verify_cached_and_stored_data(cluster: Cluster, *volumes: ModelClient) -> None:
    """A gateway caches the blocks that it destages, so only a restarted one reads their chunks."""
    for volume in volumes:
        volume.verify()
    cluster.restart_gateways()
    for volume in volumes:
        volume.verify()
