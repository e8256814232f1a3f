"""`device remove --force` of an open device whose writes wait."""

import os

import pytest

from harness.cluster import MIB
from harness.device_host import create_device_host
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_mapped_devices import DEVICE, count_pending_writes, format_write, get_clients

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="dpkg and virtiofsd need root")


@pytest.mark.parametrize("write_count", [8, 40])
def test_forced_removal_releases_the_volume(start_cluster, scratch_directory, write_count):
    cluster = start_cluster(**SMALL_CLUSTER | {"disk_size": "96M"})
    uri = cluster.create_attached_volume("vm", 64 * MIB)
    with create_device_host(scratch_directory, cluster) as host:
        host.start()
        host.run(f"caldera device add vm <<<'{uri}'; {format_write('owner')}")
        host.run(f"sleep infinity <{DEVICE} &")
        # Linux 6.12 has a default of 1,280.
        host.run(f"echo 1024 >/sys/block/$(basename $(readlink {DEVICE}))/queue/max_sectors_kb")
        cluster.kill_nodes("storage-0")
        host.start_job(f"dd if=/dev/zero of={DEVICE} bs={write_count}M count=1 oflag=direct "
                       "conv=nocreat")
        wait_until(lambda: count_pending_writes(host) >= write_count, "the writes wait")
        assert get_clients(cluster)[0]["is_owner"]

        host.run("caldera device remove vm --force")
        host.wait_for_job(expected_status=1)
        cluster.start_nodes("storage-0")

        wait_until(lambda: not get_clients(cluster)[0]["is_owner"], "the device is released")
