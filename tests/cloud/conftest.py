"""All tests share one cluster and one OpenStack."""

import contextlib
import socket
from collections.abc import Iterator

import pytest

from cloud import Cloud
from configuration import CONTROLLER_ADDRESS, LOG_DIRECTORY
from harness.gateway_group import run_gateway_group
from harness.scenarios import SMALL_CLUSTER
from harness.temporary import create_directory, run_cluster


@contextlib.contextmanager
def run_cloud() -> Iterator[Cloud]:
    LOG_DIRECTORY.mkdir(parents=True, exist_ok=True)
    options = SMALL_CLUSTER | {"shards": 2, "gateways": 2, "disk_size": "384M"}
    with (run_cluster(**options) as cluster, run_gateway_group(cluster, CONTROLLER_ADDRESS),
          create_directory() as directory, contextlib.ExitStack() as stack):
        cloud = Cloud(directory, cluster, stack)
        cloud.start()
        yield cloud


@pytest.fixture(scope="session")
def cloud() -> Iterator[Cloud]:
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "run scripts/test-cloud"
    with run_cloud() as cloud:
        yield cloud
