"""A gateway of 0.4.0 of another cluster temporarily uses the address of a guest's URI."""

import pytest

from harness.cluster import MIB
from harness.relay import (attach_for_qemu, begin_write, has_output, read_output, run_guest,
                           write_pattern)
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER
from test_reused_addresses import move_gateway

pytestmark = pytest.mark.previous_release

REFUSAL_SECONDS = 5


@pytest.mark.parametrize("is_address_reused", [False, True])
def test_owner_writes_once_its_gateway_has_returned(start_cluster, scratch_directory,
                                                    is_address_reused):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_guest(attach_for_qemu(cluster)) as owner:
        assert "wrote" in write_pattern(owner, 1)
        with run_release("0.4.0", scratch_directory / "other", **SMALL_CLUSTER) as other_cluster:
            other_cluster.create_attached_volume("other", MIB)
            cluster.kill_nodes("gateway-0")
            if is_address_reused:
                move_gateway(other_cluster, cluster.get_nodes()["gateway-0"]["host"])
            begin_write(owner, 2)
            has_output(owner, REFUSAL_SECONDS)
        cluster.start_nodes("gateway-0")
        read_output(owner)

        output = write_pattern(owner, 3)
        assert cluster.get_clients("vm")[0]["is_owner"]
    assert "wrote" in output, f"the owner's write failed: {output}"
