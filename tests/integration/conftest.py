"""Cluster fixtures. docs/testing.md describes CALDERA_BINARY and CALDERA_TEST_DIRECTORY."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness.cluster import DEFAULT_OPTIONS, REPOSITORY_DIRECTORY, Cluster, run_caldera
from harness.stored_state import FIXTURE_DIRECTORY, reserve_fixture_subnet

LOG_TAIL_LINE_COUNT = 15


def pytest_configure(config: pytest.Config) -> None:
    if not hasattr(config, "workerinput"):
        for archive_path in FIXTURE_DIRECTORY.glob("*/cluster.tar.xz"):
            config.add_cleanup(reserve_fixture_subnet(archive_path).close)


@contextlib.contextmanager
def create_directory() -> Iterator[Path]:
    """The default is in the build tree, because /tmp may be a tmpfs, which lacks direct I/O."""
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


@pytest.fixture(autouse=True)
def relay_directory(monkeypatch: pytest.MonkeyPatch) -> Iterator[Path]:
    """Keeps a test's relays apart from the host's, under a path short enough for sockets."""
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o711)
        monkeypatch.setenv("CALDERA_RELAY_DIRECTORY", directory)
        yield Path(directory)
        for path in Path(directory).glob("*.json"):  # A relay may also remove itself.
            run_caldera("relay", "remove", path.stem, "--force", expected_status=None)


@pytest.fixture
def start_cluster() -> Iterator[Callable[..., Cluster]]:
    """A function that starts a cluster for this test, with the options of Cluster.start_all()."""
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(run_cluster(**options))


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """A new cluster of 14 storage nodes, 7 metadata nodes, 2 gateways and 2 workers."""
    return start_cluster()


@pytest.fixture
def scratch_directory() -> Iterator[Path]:
    """Like tmp_path, but deleted after the test."""
    with create_directory() as directory:
        yield directory
