"""Directories and clusters that last for a `with` statement."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import DEFAULT_OPTIONS, REPOSITORY_DIRECTORY, Cluster

LOG_TAIL_LINE_COUNT = 15


@contextlib.contextmanager
def create_directory() -> Iterator[Path]:
    """The default is in the build tree, because /tmp may be a tmpfs without direct I/O."""
    parent = Path(os.environ.get("CALDERA_TEST_DIRECTORY", REPOSITORY_DIRECTORY / "build"))
    parent.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix="test-", dir=parent))
    try:
        yield directory
    finally:
        shutil.rmtree(directory)


@contextlib.contextmanager
def run_cluster(**options: object) -> Iterator[Cluster]:
    """Fails on exit if a node has crashed. pytest shows the printed logs only for failed tests."""
    with create_directory() as directory:
        cluster = Cluster(directory)
        try:
            cluster.start_all(**DEFAULT_OPTIONS | options)
            yield cluster
        finally:
            for name, log in cluster.read_logs().items():
                print(f"--- {name}", *log.splitlines()[-LOG_TAIL_LINE_COUNT:], sep="\n")
            cluster.stop_all()
        reports = cluster.get_crash_reports()
        assert not reports, "\n".join(reports)
        assert not any("rpc_request_denied" in log for log in cluster.read_logs().values())
