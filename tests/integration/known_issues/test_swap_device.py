"""Swap on a mapped device."""

import os

import pytest

from harness.cluster import Cluster
from harness.device_host import create_device_host
from harness.known_issue import check_promise_within, expect_failure
from test_mapped_devices import DEVICE, cluster

__all__ = ["cluster"]  # A fixture.


@pytest.mark.skipif(os.geteuid() != 0, reason="dpkg and virtiofsd need root")
@expect_failure("a relay needs free memory to serve the writes that would free some")
def test_host_swaps_to_a_mapped_device(cluster: Cluster, scratch_directory) -> None:
    cluster.run("volume", "resize", "vm", "--size", "256M")
    with create_device_host(scratch_directory, cluster) as host:
        host.memory_mib = 400
        host.start()
        host.run(f"""caldera volume map vm; mkswap {DEVICE}; swapon {DEVICE}
                     mkdir /memory; mount -t tmpfs -o size=1G tmpfs /memory""")

        host.run("(sleep 1; head -c 400M /dev/zero >/memory/file; echo swapped >/dev/ttyS0) &")

        check_promise_within(40, lambda: "swapped" in host.read_console(), "the host hangs")
