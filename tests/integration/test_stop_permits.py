"""A stop permit lasts until its holder ends it."""

import contextlib
import shlex
import subprocess
import sys

from harness.cluster import BINARY, run_caldera
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes, restart_on_blank_disks
from harness.waiting import wait_until
from test_rolling_restart import RESTART_SCRIPT, list_reserved_nodes


@contextlib.contextmanager
def run_renamed_node(cluster, former_name, name):
    """Runs a metadata node with the address and the directory of the stopped `former_name`."""
    run_caldera("credentials", "create", name, "--role=metadata",
                "--dir", cluster.directory / "credentials")
    path = cluster.directory / f"config/{name}.config"
    text = (cluster.directory / f"config/{former_name}.toml").read_text()
    path.write_text(text.replace(f'"{former_name}"', f'"{name}"')
                    .replace(f"{former_name}.pem", f"{name}.pem"))
    with subprocess.Popen([BINARY, "run", "metadata", "--config", path]) as process:
        try:
            yield
        finally:
            process.kill()


def test_rolling_restart_keeps_the_permit_of_another_operator(start_cluster, scratch_directory):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 14, "racks": 5})
    cluster.run("node", "safe-to-stop", "storage-4", "--reserve", "2h", "--wait")
    command = shlex.join([sys.executable, "-c", RESTART_SCRIPT, str(BINARY),
                          str(cluster.directory), str(scratch_directory)])
    restart = ["cluster", "restart", "--role", "storage", "--from", "rack-4", "--exec"]
    cluster.run(*restart, "exit 7", expected_status=1)
    assert list_reserved_nodes(cluster) == ["storage-4", "storage-9"]

    cluster.run(*restart, command)

    assert list_reserved_nodes(cluster) == ["storage-4"]


def test_host_counts_as_stopped_after_a_disk_replacement(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 15})
    reconfigure_nodes(cluster, "storage-0", "storage-14", host="serviced", rack="serviced")
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.run("maintenance", "start", "--host", "serviced", "--duration", "2h",
                                   expected_status=None).returncode == 0, "the permit is granted")
    restart_on_blank_disks(cluster, "storage-0")
    cluster.run("node", "wait", "--host", "serviced")
    cluster.wait_until_healthy()

    assert list_reserved_nodes(cluster) == ["storage-0", "storage-14"]
    refusal = cluster.run("node", "safe-to-stop", "storage-1", "storage-2", "storage-3",
                          "--reserve", "30m", expected_status=1)
    assert "10 storage hosts would be usable" in refusal.stderr


def test_permit_of_a_renamed_metadata_node_ends(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    host = cluster.get_nodes()["metadata-2"]["host"]
    cluster.run("node", "safe-to-stop", "--host", host, "--reserve", "7d", "--wait")
    cluster.kill_nodes("metadata-2")
    (cluster.directory / "metadata-2/disk").unlink()
    with run_renamed_node(cluster, "metadata-2", "renamed"):
        wait_until(lambda: any(node["name"] == "renamed" and node["up"]
                               for node in cluster.run_json("node", "list")), "the node is up")
        cluster.wait_until_healthy()
        cluster.run("maintenance", "end", "--host", host)
        cluster.run("maintenance", "end", "metadata-2", expected_status=None)
        assert not list_reserved_nodes(cluster)

        cluster.run("node", "safe-to-stop", "metadata-1", "--reserve", "5m", "--wait")
