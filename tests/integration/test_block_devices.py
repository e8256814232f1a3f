"""Storage nodes on block devices."""

import fcntl
import json
import os
import shutil
import tomllib

import pytest

from harness.client import Client
from harness.cluster import MIB, run_caldera
from harness.load import run_tool
from harness.scenarios import SMALL_CLUSTER, get_outcome
from test_interim_disks import INTERIM_NAMES, destage_after_restart

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="loop devices need root")


@pytest.fixture
def configure_device():
    """Returns a function that makes a stopped node use a new loop device on one of its files."""
    devices = []

    def configure(cluster, name, file_name, *options):
        devices.append(run_tool("losetup", "--find", "--show", *options,
                                cluster.directory / name / file_name).strip())
        path = cluster.directory / f"config/{name}.toml"
        config = tomllib.loads(path.read_text()) | {"device": devices[-1]}
        path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in config.items()
                                if key not in ("data_dir", "disk_size")))
        return devices[-1]

    yield configure
    for device in devices:
        run_tool("losetup", "--detach", device)


def test_node_refuses_a_shorter_device_and_changes_nothing(start_cluster, configure_device):
    cluster = start_cluster(**SMALL_CLUSTER)
    Client(cluster.create_attached_volume("vm", MIB)).write(0, b"a" * MIB)
    cluster.kill_nodes("storage-0")
    disk_path = cluster.directory / "storage-0/disk"
    contents = disk_path.read_bytes()
    configure_device(cluster, "storage-0", "disk", "--sizelimit", 24 * MIB)

    result = run_caldera("run", "storage", "--config", cluster.directory / "config/storage-0.toml",
                         expected_status=2)

    assert f"it has {24 * MIB} bytes, and had at least {len(contents)}" in result.stderr
    assert disk_path.read_bytes() == contents


def test_open_device_is_exclusive_without_blocking_udev(start_cluster, configure_device):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.kill_nodes("storage-0")
    device = configure_device(cluster, "storage-0", "disk")
    cluster.start_nodes("storage-0")
    cluster.run("node", "wait", "storage-0")

    with open(device, "rb") as file:
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)  # As udev does for each event.
    assert "in use" in run_caldera("disk", "erase", device, "--yes", expected_status=1).stderr


def test_destaged_blocks_survive_a_period_on_copies_of_devices(start_cluster, configure_device):
    cluster = start_cluster(**SMALL_CLUSTER)

    def restart_on_originals():
        cluster.kill_nodes(*INTERIM_NAMES)
        for name in INTERIM_NAMES:
            configure_device(cluster, name, "disk")
        cluster.start_nodes(*INTERIM_NAMES)
        cluster.run("node", "wait", *INTERIM_NAMES)

    def switch_to_copy(name):
        shutil.copy(cluster.directory / name / "disk", cluster.directory / name / "copy")
        configure_device(cluster, name, "copy")

    restart_on_originals()
    uri = destage_after_restart(cluster, switch_to_copy)
    restart_on_originals()

    cluster.restart_gateways()
    client = Client(uri)
    cookie, data = client.begin_read(0, MIB)
    assert get_outcome(client, cookie, 20) == "ok"
    assert data.count(b"a") == MIB // 8
