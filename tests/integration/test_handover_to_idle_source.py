"""The handover that completes a migration within one client, whose source has never written."""

import pytest

from harness.cluster import MIB
from harness.relay import attach_for_qemu, begin_write, read_output, run_guest, write_pattern
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_guest_ownership import has_waiter


@pytest.mark.parametrize("has_source_written", [True, False])
def test_destination_writes_after_the_handover(start_cluster, has_source_written):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    options = attach_for_qemu(cluster)
    with run_guest(options) as source, run_guest(options) as destination:
        if has_source_written:
            assert "wrote" in write_pattern(source, 1)
        begin_write(destination, 2)
        wait_until(lambda: has_waiter(cluster) if has_source_written
                   else cluster.get_clients("vm")[0]["is_owner"], "the write arrives")

        cluster.run("volume", "handover", "vm", "--client", 0)

        first_output = read_output(destination)
        output = write_pattern(destination, 3)
    assert "wrote" in first_output and "wrote" in output, (
        f"the destination's write failed: {first_output} {output}")
