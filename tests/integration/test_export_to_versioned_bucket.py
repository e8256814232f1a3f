"""Overlapping exports to a server that ignores If-None-Match, as Ceph 16 does with versioning."""

import concurrent.futures
import itertools
import threading

import pytest

from harness.cluster import MIB
from harness.s3_mock import S3Mock
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import TIMEOUT_SECONDS
from test_s3_faults import is_completion, write_config


@pytest.mark.parametrize("is_versioned", [False, True])
def test_one_of_two_overlapping_exports_succeeds(start_cluster, scratch_directory, monkeypatch,
                                                 is_versioned):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "small", "--size", MIB)
    cluster.run("volume", "create", "large", "--size", 2 * MIB)
    is_first_uploading, is_second_completing, has_first_ended = (threading.Event()
                                                                 for _ in range(3))
    part_numbers, completion_numbers = itertools.count(), itertools.count()

    def order_requests(request):
        """The first export takes the lock and completes during the completion of the second."""
        if is_versioned or is_completion(request):
            request.headers.pop("if-none-match", None)
        if "partNumber" in request.query and next(part_numbers) == 0:
            is_first_uploading.set()
            is_second_completing.wait(TIMEOUT_SECONDS)
        if is_completion(request) and next(completion_numbers) == 0:
            is_second_completing.set()
            has_first_ended.wait(TIMEOUT_SECONDS)

    def run_export(name, *end_events):
        result = cluster.run("volume", "export", name, "s3://backups/image", expected_status=None)
        for event in end_events:
            event.set()
        return result.returncode

    with S3Mock() as server, concurrent.futures.ThreadPoolExecutor() as executor:
        monkeypatch.setenv("CALDERA_S3_CONFIG",
                           str(write_config(scratch_directory / "s3.toml", server.endpoint)))
        server.hook = order_requests
        first = executor.submit(run_export, "small", is_first_uploading, has_first_ended)
        assert is_first_uploading.wait(TIMEOUT_SECONDS)
        statuses = [run_export("large", is_second_completing), first.result()]

    assert 0 in statuses
    assert statuses != [0, 0], "both exports succeed, and one replaces the other's image"
