"""The workers back up a schedule's snapshots to S3, and a new cluster restores them."""

import contextlib
import json
from pathlib import Path
from typing import Any

from harness.api import ApiClient
from harness.client import Client, ModelClient, assert_contents, generate_data
from harness.cluster import MIB, Cluster, run_caldera
from harness.guest import Guest, check_disk_image, run_tool
from harness.hypervisor import Hypervisor
from harness.s3_server import SECRET_ACCESS_KEY, Bucket
from harness.temporary import run_cluster
from harness.waiting import wait_until


def configure_workers(cluster: Cluster, config_path: Path) -> list[str]:
    workers = cluster.get_node_names("worker")
    cluster.kill_nodes(*workers)
    for name in workers:
        cluster.set_config_value(name, "s3_config", str(config_path))
    cluster.start_nodes(*workers)
    return workers


def get_state(cluster: Cluster) -> dict[str, Any]:
    (state,) = cluster.run_json("backup", "status", "vm")
    return state


def wait_for_next_backup(cluster: Cluster) -> None:
    """Returns once a snapshot that is taken after this call has a backup."""
    cluster.run("schedule", "set", "nightly", "--every", "2s")
    newest = max((snapshot["name"] for snapshot in cluster.run_json("snapshot", "list", "vm")),
                 default="")
    wait_until(lambda: (get_state(cluster)["last_snapshot"] or "") > newest, "a new backup")


def finish_backups(cluster: Cluster) -> str:
    """Stops the runs, and returns the name of the last backup."""
    cluster.run("schedule", "set", "nightly", "--every", "52w")
    wait_until(lambda: not cluster.run_json("schedule", "list")[0]["running"], "the run ends")
    wait_until(lambda: get_state(cluster)["pending_count"] == 0, "all snapshots have a backup")
    return f"vm@{get_state(cluster)['last_snapshot']}"


def test_database_guest_boots_in_a_new_cluster(bucket: Bucket, scratch_directory: Path) -> None:
    original, restored = scratch_directory / "original.raw", scratch_directory / "restored.raw"
    with run_cluster(disk_size="256M") as cluster, contextlib.ExitStack() as stack:
        workers = configure_workers(cluster, bucket.config_path)
        hypervisor = Hypervisor(cluster, scratch_directory, stack)
        cluster.run("volume", "clone", "image@base", "vm")
        guest = hypervisor.start_guest("vm", gateway="gateway-0")
        guest.wait_for_commits()
        cluster.run("schedule", "set", "nightly", "--prefix", "vm", "--every", "2s", "--keep", 1,
                    "--repository", bucket.address, "--keep-backups", 2,
                    "--backup-bandwidth", "64K")
        wait_until(lambda: get_state(cluster)["running"], "the first backup runs")
        cluster.kill_nodes(*workers)
        cluster.run("schedule", "set", "nightly", "--backup-bandwidth", 0)
        cluster.start_nodes(*workers)
        wait_for_next_backup(cluster)

        bucket.server.kill_daemon()
        wait_until(lambda: get_state(cluster)["late"], "the backup is late")
        bucket.server.start_gateway()
        committed_count = guest.wait_for_commits()
        wait_for_next_backup(cluster)
        wait_for_next_backup(cluster)
        name = finish_backups(cluster)
        cluster.run("volume", "export", name, original)

    backups = json.loads(run_caldera("backup", "verify", bucket.address, "--json").stdout)
    assert [backup["incremental"] for backup in backups] == [True, True]
    assert backups[-1]["snapshot"] == name

    with run_cluster(disk_size="256M") as cluster:
        cluster.run("backup", "restore", f"{bucket.address}/{name}", "vm")
        cluster.run("volume", "export", "vm", restored)
        run_tool("cmp", original, restored)
        check_disk_image(restored, committed_count)
        with Guest(scratch_directory / "restored.log", hypervisor.initramfs,
                   cluster.attach("vm", "--format", "qemu")) as guest:
            guest.wait_for_commits()
            assert guest.get_count("recovered") >= committed_count


def test_job_resumes_after_its_worker_is_killed(cluster: Cluster, bucket: Bucket) -> None:
    workers = configure_workers(cluster, bucket.config_path)
    data = generate_data(24 * MIB, seed=1)
    Client(cluster.create_attached_volume("vm", len(data))).write(0, data)
    cluster.run("schedule", "set", "nightly", "--every", "2s", "--keep", 1, "--repository",
                bucket.address, "--keep-backups", 1, "--backup-bandwidth", "2M")
    wait_until(lambda: bucket.list_objects("data/"), "the first pack")
    cluster.kill_nodes(*workers)
    uploaded_bytes = 4 * MIB * len(bucket.list_objects("data/"))
    cluster.run("schedule", "set", "nightly", "--backup-bandwidth", 0)
    cluster.start_nodes(*workers)
    name = finish_backups(cluster)
    assert cluster.get_counter("backup_read_bytes", "worker") <= len(data) - uploaded_bytes
    cluster.run("backup", "restore", f"{bucket.address}/{name}", "restored")
    assert_contents(cluster.attach("restored"), data)


def test_status_api_and_metrics_show_failures_and_backups(cluster: Cluster, bucket: Bucket) -> None:
    api = ApiClient(cluster)
    model = ModelClient(cluster.create_attached_volume("vm", MIB))
    model.fill()
    for message, options in [("--keep-backups", ["--repository", bucket.address]),
                             ("no repository", ["--keep-backups", 1]),
                             ("invalid address", ["--repository", "/mnt", "--keep-backups", 1])]:
        assert message in cluster.run("schedule", "set", "nightly", "--keep", 1, *options,
                                      expected_status=2).stderr
    configure_workers(cluster, bucket.write_config(access_key_id="unknown"))
    api.call("PUT", "/v1/schedules/nightly", keep_count=1, interval_seconds=2,
             repository=bucket.address, backup_keep_count=2)
    assert "already uses" in cluster.run("schedule", "set", "weekly", "--keep", 1, "--repository",
                                         f"{bucket.address}/", expected_status=2).stderr
    wait_until(lambda: "denied access" in cluster.run("status").stdout, "status shows the error")
    wait_until(lambda: api.get_metrics().get("caldera_late_backups") == 1, "the backup is late")

    configure_workers(cluster, bucket.config_path)
    name = finish_backups(cluster)
    (state,) = api.call("GET", "/v1/backups?volume=vm")["items"]
    assert state == get_state(cluster) and not state["late"] and state["error"] is None
    summary = wait_until(lambda: cluster.get_status()["backups"], "status has the backups")
    assert summary == {"volume_count": 1, "pending_count": 0, "late_count": 0, "failed_count": 0,
                       "oldest_snapshot_at": state["last_snapshot_at"]}
    series = 'caldera_last_backup_timestamp_seconds{volume="vm",schedule="nightly"}'
    wait_until(lambda: api.get_metrics().get(series), series)
    assert name.removeprefix("vm@") in cluster.run("backup", "status").stdout
    cluster.run("backup", "restore", f"{bucket.address}/{name}", "restored")
    assert_contents(cluster.attach("restored"), model.contents)
    for log in cluster.read_logs().values():
        assert SECRET_ACCESS_KEY not in log and bucket.encryption_key not in log


def test_status_shows_no_backup_that_the_repository_lacks(cluster: Cluster, bucket: Bucket) -> None:
    configure_workers(cluster, bucket.config_path)
    cluster.run("volume", "create", "vm", "--size", MIB)
    cluster.run("schedule", "set", "nightly", "--every", "2s", "--keep", 1, "--keep-backups", 1,
                "--repository", f"{bucket.address}/old")
    wait_until(lambda: get_state(cluster)["last_snapshot"], "the first backup")
    finish_backups(cluster)

    cluster.run("schedule", "set", "nightly", "--repository", f"{bucket.address}/new")

    assert not get_state(cluster)["last_snapshot"] or bucket.list_objects("new/manifests/")
    wait_until(lambda: get_state(cluster)["last_snapshot"], "the backup in the new repository")
    assert bucket.list_objects("new/manifests/")
