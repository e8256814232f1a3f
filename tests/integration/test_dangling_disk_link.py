"""A storage node starts before the target of its linked `disk` or `data_dir` is mounted."""

import pytest

from harness.client import Client, assert_contents
from harness.cluster import run_caldera
from harness.scenarios import SMALL_CLUSTER
from test_drain_guards import DATA, OLD_NAMES


@pytest.mark.parametrize("link_path, is_mounted_late",
                         [("disk", False), ("disk", True), (".", True)])
def test_linked_disks_serve_after_a_late_mount(start_cluster, link_path, is_mounted_late):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", len(DATA))
    Client(uri).write(0, DATA)
    cluster.kill_nodes(*OLD_NAMES)
    mount_directory = cluster.directory / "mount"
    mount_directory.mkdir()
    links = {name: cluster.directory / name / link_path for name in OLD_NAMES}
    for name, link in links.items():
        link.symlink_to(link.rename(mount_directory / name))
    if is_mounted_late:
        unmounted_directory = mount_directory.rename(cluster.directory / "unmounted")
        for name, link in links.items():
            config_path = cluster.directory / "config" / f"{name}.toml"
            result = run_caldera("run", "storage", "--config", config_path,
                                 expected_status=None)
            assert result.returncode != 0 and name in result.stderr
            assert link.is_symlink()
        unmounted_directory.rename(mount_directory)
    cluster.start_nodes(*OLD_NAMES)
    cluster.run("node", "wait", *OLD_NAMES)

    cluster.restart_gateways()
    assert_contents(uri, DATA)
