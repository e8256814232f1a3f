"""`guest resize` while QEMU's backup job has inserted its filter above a disk."""

from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.qemu_process import run_qemu
from harness.scenarios import SMALL_CLUSTER
from test_guest_resize import attach_two_disks, get_disk_sizes


@expect_failure("find_node_pair() omits a disk below an unknown filter", is_strict=True)
def test_disk_with_a_backup_job_grows_or_is_reported(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    with run_qemu(attach_two_disks(cluster)) as guest:
        guest.run_command("blockdev-add",
                          {"driver": "null-co", "node-name": "target", "size": 16 * MIB})
        guest.run_command("blockdev-backup", {"job-id": "backup", "device": "disk0",
                                              "target": "target", "sync": "none"})
        cluster.run("volume", "resize", "first", "--size", 32 * MIB)

        result = cluster.run("guest", "resize", "--qmp", guest.qmp_path, expected_status=None)

        check_promise(get_disk_sizes(guest)[0] == 32 * MIB or "'disk0'" in result.stderr,
                      f"disk0 keeps its size, and the exit status is {result.returncode}")
