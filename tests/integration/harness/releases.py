"""Clusters of the earlier releases, which scripts/build-releases builds."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import DEFAULT_OPTIONS, REPOSITORY_DIRECTORY, Cluster

RELEASE_DIRECTORY = Path(os.environ.get("CALDERA_RELEASE_DIRECTORY",
                                        REPOSITORY_DIRECTORY / "build/releases"))


@contextlib.contextmanager
def run_release(version: str, directory: Path, **options: object) -> Iterator[Cluster]:
    cluster = Cluster(directory, RELEASE_DIRECTORY / version / "caldera")
    if not cluster.binary.exists():
        pytest.skip(f"{cluster.binary} does not exist")
    try:
        cluster.start_all(**DEFAULT_OPTIONS | options)
        yield cluster
    finally:
        cluster.stop_all()
    assert not cluster.get_crash_reports()
