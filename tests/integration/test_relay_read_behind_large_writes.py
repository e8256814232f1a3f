"""A read of QEMU behind two writes that wait in its relay."""

import os

import pytest

from harness.cluster import MIB
from harness.relay import attach_for_qemu, read_output, run_guest, run_io, write_pattern
from harness.scenarios import SMALL_CLUSTER


@pytest.mark.parametrize("cause", ["other_owner", "ten_storage_hosts"])
@pytest.mark.parametrize("write_length", [15 * MIB, 17 * MIB])
def test_read_continues_behind_waiting_writes(start_cluster, cause, write_length):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", 64 * MIB)
    image_options = attach_for_qemu(cluster)
    with run_guest(image_options) as owner, run_guest(image_options) as other_guest:
        assert "wrote" in write_pattern(owner, 7)
        guest = other_guest if cause == "other_owner" else owner
        if cause == "ten_storage_hosts":
            cluster.kill_nodes("storage-0")
        for index in range(2):
            run_io(guest, f"aio_write -q -P 1 {MIB + index * write_length} {write_length}")

        os.write(guest.stdin.fileno(), b"read -P 7 0 4k\n")

        assert read_output(guest).startswith("read 4096/4096")
