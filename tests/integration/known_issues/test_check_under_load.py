"""The duration of `check` while cleaning deletes fragments."""

import time

import pytest

from harness.known_issue import check_promise, expect_failure
from harness.latency import enter_network_namespace, run_delay_proxy
from harness.load import repeat_in_background, run_bench
from harness.temporary import run_cluster
from known_issues.test_guest_failover import needs_root

VOLUME_COUNT = 1500
ROUND_TRIP_SECONDS = 0.04


@needs_root
@pytest.mark.large
@expect_failure("deleted fragments make their nodes suspect, and each map is then read in turn")
def test_check_makes_no_round_trip_for_each_volume():
    with (enter_network_namespace(),
          run_cluster(disk_size="64M", gateways=1, write_buffer="8M") as cluster):
        uris = [cluster.create_attached_volume(f"vm-{index}", "18M") for index in range(20)]
        run_bench(uris, "--prefill", "--duration=0.1")
        cluster.run("volume", "create", *(f"empty-{index}" for index in range(VOLUME_COUNT)),
                    "--size", "1G")
        hosts = [node["host"] for node in cluster.get_nodes().values()]
        with (run_delay_proxy("127.0.0.1", hosts) as proxy,
              repeat_in_background(lambda: run_bench(uris, "--writes=1", "--sizes=16K:1",
                                                     "--rate=1000", "--duration=20"))):
            proxy.delay_seconds = ROUND_TRIP_SECONDS / 2
            time.sleep(20)
            for _ in range(20):
                start_time = time.monotonic()
                cluster.run("check")
                duration_seconds = time.monotonic() - start_time
                check_promise(duration_seconds < VOLUME_COUNT * ROUND_TRIP_SECONDS / 3,
                              f"`check` took {duration_seconds:.0f} s")
