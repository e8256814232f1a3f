"""Cluster fixtures. docs/testing.md describes CALDERA_BINARY and CALDERA_TEST_DIRECTORY."""

import contextlib
import os
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness.cluster import Cluster, run_caldera
from harness.s3_server import Bucket, S3Server, run_s3_server
from harness.scheduling import LongestFirstPlugin
from harness.stored_state import FIXTURE_DIRECTORY, reserve_fixture_subnet
from harness.temporary import create_directory, run_cluster


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-durations", metavar="FILE",
                     help="write this run's version of durations.json to FILE")


def pytest_configure(config: pytest.Config) -> None:
    config.pluginmanager.register(LongestFirstPlugin())
    if not hasattr(config, "workerinput"):
        for archive_path in FIXTURE_DIRECTORY.glob("*/cluster.tar.xz"):
            config.add_cleanup(reserve_fixture_subnet(archive_path).close)


@pytest.fixture(autouse=True)
def select_test_directory(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    """Moves the test's files to CALDERA_TMPFS_DIRECTORY, unless it is marked real_disk."""
    tmpfs_directory = os.environ.get("CALDERA_TMPFS_DIRECTORY")
    if tmpfs_directory and not request.node.get_closest_marker("real_disk"):
        monkeypatch.setenv("CALDERA_TEST_DIRECTORY", tmpfs_directory)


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


@pytest.fixture
def s3_server() -> Iterator[S3Server]:
    with run_s3_server() as server:
        yield server


@pytest.fixture
def bucket(s3_server: S3Server, monkeypatch: pytest.MonkeyPatch) -> Bucket:
    """An empty bucket, which the commands of this test use."""
    new_bucket = s3_server.create_bucket()
    monkeypatch.setenv("CALDERA_S3_CONFIG", str(new_bucket.config_path))
    return new_bucket
