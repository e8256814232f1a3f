"""Guests that the gateway does not know, because they have sent no write."""

from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.qemu_process import format_direct_drive, run_qemu
from harness.scenarios import SMALL_CLUSTER


def check_detach_is_refused(cluster):
    result = cluster.run("volume", "detach", "vm", expected_status=None)
    check_promise(result.returncode != 0, "the detach needed no --force")
    assert "a writer" in result.stderr


@expect_failure("a client without a relay that has not written is indistinguishable from a reader")
def test_detach_of_a_direct_guest_needs_force_after_its_migration(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source_uri = cluster.create_attached_volume("vm", MIB)
    with run_qemu(format_direct_drive(cluster.attach("vm")) + " -incoming defer") as destination:
        with run_qemu(format_direct_drive(source_uri)) as source:
            assert "wrote" in source.run_io("write 0 4k")
            source.start_slow_migration(destination)
            source.finish_migration(destination)
        assert "read 4096" in destination.run_io("read 0 4k")

        check_detach_is_refused(cluster)
