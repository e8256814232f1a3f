"""Who holds a stop permit, and which nodes it covers."""

import os
import shlex
import signal
import subprocess

import pytest

from harness.api import ApiClient
from harness.scenarios import reconfigure_nodes
from harness.waiting import wait_until
from test_resumed_restart import CLUSTER_OPTIONS, RESTART
from test_rolling_restart import list_reserved_nodes
from test_transfer_endings import start_command


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**CLUSTER_OPTIONS)


def test_end_of_maintenance_keeps_the_permits_of_other_holders(cluster):
    api = ApiClient(cluster)
    path = "/v1/nodes/storage-0/maintenance"

    def reserve_for_both():
        cluster.run("node", "safe-to-stop", "storage-0", "--reserve", "2h", "--wait")
        api.call("PUT", path, duration_seconds=3600)

    reserve_for_both()
    for _ in range(2):
        result = cluster.run("maintenance", "end", "storage-0")
        assert "storage-0" in list_reserved_nodes(cluster)
        assert "--force" in result.stderr and "Ended" not in result.stdout
    api.call("DELETE", path)
    assert not list_reserved_nodes(cluster)

    reserve_for_both()
    api.call("DELETE", path)
    assert "storage-0" in list_reserved_nodes(cluster)
    api.call("DELETE", path, force=True)
    assert not list_reserved_nodes(cluster)

    reserve_for_both()
    cluster.run("maintenance", "end", "storage-0", "--force")
    assert not list_reserved_nodes(cluster)


def test_host_that_joins_a_rack_has_its_permit(cluster):
    cluster.run("node", "safe-to-stop", "--rack", "rack-4", "--reserve", "2h", "--wait")

    reconfigure_nodes(cluster, "storage-0", rack="rack-4")

    assert "storage-0" in list_reserved_nodes(cluster), "storage-0 has no permit"
    cluster.run("maintenance", "end", "--rack", "rack-4")
    assert not list_reserved_nodes(cluster)


def kill_restart(cluster, scratch_directory):
    marker_path = scratch_directory / "started"
    with start_command(cluster, *RESTART, "--from", "rack-3", "--exec",
                       f"touch {shlex.quote(str(marker_path))}; sleep 5",
                       stdin=subprocess.DEVNULL, start_new_session=True) as restart:
        wait_until(marker_path.exists, "the restart has the permit of rack-3")
        os.killpg(restart.pid, signal.SIGKILL)
        restart.stderr.read()  # Its end shows that the commands have exited too.


def test_killed_restart_can_be_resumed(cluster, scratch_directory):
    kill_restart(cluster, scratch_directory)

    cluster.run(*RESTART, "--from", "rack-3", "--exec", "true")

    assert not list_reserved_nodes(cluster)


def test_keyed_reservation_can_be_retried_with_another_token(cluster):
    for name in "old", "new":
        token = cluster.run("token", "create", name).stdout.strip()
        response = ApiClient(cluster).send_request(
            "PUT", "/v1/nodes/storage-0/maintenance", '{"duration_seconds": 600}',
            {"Authorization": f"Bearer {token}", "Idempotency-Key": "key"})
        assert response.status == 204, response.text
