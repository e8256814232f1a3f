"""An online resize does not change which guest is the writer."""

import re

from harness.client import Client
from harness.cluster import MIB
from harness.qemu_process import run_qemu
from harness.scenarios import SMALL_CLUSTER
from test_hypervisor_settings import attach_through_relay


def test_displaced_guest_stays_displaced_after_a_guest_resize(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_qemu(re.sub(r"export=\d+", "export=", cluster.attach("vm", "--format=qemu"))) as guest:
        assert "wrote" in guest.run_io("write -P 1 0 4k")
        replacement = Client(attach_through_relay(cluster, "vm"))
        replacement.write(0, b"new")
        assert "not permitted" in guest.run_io("write -P 1 0 4k")
        cluster.run("guest", "resize", "--qmp", guest.qmp_path, expected_status=None)

        assert "not permitted" in guest.run_io("write -P 1 0 4k")
        assert replacement.read(0, 3) == b"new"
        replacement.write(0, b"next")
