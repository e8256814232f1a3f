"""No change of a mapped device hangs behind its requests, or outlasts its command."""

import json
import os
import time

import pytest

from harness.cluster import MIB, Cluster
from harness.device_host import DeviceHost
from harness.waiting import wait_until
from test_mapped_devices import (DEVICE, QUEUE_DEPTH, cluster, count_pending_writes, format_write,
                                 get_clients, host, read_text)

__all__ = ["cluster", "host"]  # Fixtures.

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="dpkg and virtiofsd need root")

FIO_COMMAND = f"fio --name=load --filename={DEVICE} --direct=1 --ioengine=libaio"


def count_completed_writes(host: DeviceHost) -> int:
    return int(host.run("cat /sys/block/nbd0/stat").split()[4])


def wait_for_writes(host: DeviceHost) -> None:
    expected_count = count_completed_writes(host) + 50
    wait_until(lambda: count_completed_writes(host) >= expected_count, "writes complete")


def wait_for_size(host: DeviceHost, size_bytes: int) -> None:
    wait_until(lambda: int(host.run("cat /sys/block/nbd0/size")) * 512 == size_bytes, "it grows")


def check_busy_device_grows(cluster: Cluster, host: DeviceHost) -> None:
    host.start_job(f"{FIO_COMMAND} --iodepth=16 --rw=randwrite --size=1M --rate_iops=400 "
                   "--time_based --runtime=1h & echo $! >fio.pid; wait")
    cluster.run("volume", "limit", "vm", "--iops", 100)  # So a request is always in flight.
    wait_for_writes(host)
    cluster.run("volume", "resize", "vm", "--size", "48M")
    wait_for_size(host, 48 * MIB)
    wait_for_writes(host)
    host.run("kill $(cat fio.pid)")
    host.wait_for_job()
    cluster.run("volume", "limit", "vm")


def check_interrupted_unmap_changes_nothing(cluster: Cluster, host: DeviceHost) -> None:
    """An unmap that fails before a poll has seen its wait of 5 s is repeated."""
    host.run(f"""exec 4<{DEVICE}
                 caldera volume unmap vm 4<&- &
                 until grep -qs nanosleep /proc/$!/wchan && kill $!; do
                   if test ! -e /proc/$!; then
                     wait $! && exit 1
                     caldera volume unmap vm 4<&- &
                   fi
                   sleep 0.1
                 done
                 ! wait $!""")
    assert json.loads(host.run("caldera device list --json"))[0]["device"] == "/dev/nbd0"
    assert get_clients(cluster)[0]["is_owner"]


def test_device_outlasts_a_resize_and_an_interrupted_unmap(cluster: Cluster,
                                                           host: DeviceHost) -> None:
    host.run("caldera volume map vm")
    check_busy_device_grows(cluster, host)
    check_interrupted_unmap_changes_nothing(cluster, host)


def test_waiting_writes_block_no_command(cluster: Cluster, host: DeviceHost) -> None:
    cluster.run("volume", "resize", "vm", "--size", "256M")
    host.run("caldera volume attach vm | caldera device add owner; caldera volume map vm; "
             + format_write("owner", "/dev/caldera/owner"))
    host.start_job(f"{FIO_COMMAND} --iodepth={QUEUE_DEPTH} --rw=write --bs=1M")
    wait_until(lambda: count_pending_writes(host) > 0, "writes wait for the owner")

    cluster.run("volume", "resize", "vm", "--size", "512M")
    wait_for_size(host, 512 * MIB)  # That of the owner's device.
    time.sleep(5)  # For the other relay, which asks for the size every 2 s.

    host.run("caldera volume unmap vm --force")
    host.wait_for_job(expected_status=1)
    assert read_text(host, "/dev/caldera/owner") == "owner"
