"""All tests share one cluster and one Cinder, whose configuration is global to the process."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from cinder_service import CinderService, format_configuration
from harness.api import ApiClient
from harness.cluster import Cluster
from harness.scenarios import SMALL_CLUSTER
from harness.temporary import create_directory, run_cluster


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    options = SMALL_CLUSTER | {"shards": 2, "gateways": 2, "disk_size": "256M"}
    with run_cluster(**options) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def api_urls(cluster: Cluster) -> list[str]:
    return [ApiClient(cluster, node_name=name).url for name in cluster.get_node_names("metadata")]


@pytest.fixture(scope="session")
def cinder_directory(cluster: Cluster, api_urls: list[str]) -> Iterator[Path]:
    with create_directory() as directory:
        (directory / "cinder.conf").write_text(
            format_configuration(directory, api_urls, cluster.directory / "credentials"))
        yield directory


@pytest.fixture(scope="session")
def cinder(cinder_directory: Path) -> CinderService:
    return CinderService(cinder_directory)
