"""The status of backups after a schedule gets another repository."""

from harness.cluster import MIB, Cluster
from harness.known_issue import check_promise, expect_failure
from harness.s3_server import Bucket
from harness.waiting import wait_until
from test_scheduled_backups import configure_workers, finish_backups, get_state


@expect_failure("a snapshot's record of its backup does not name the repository")
def test_status_shows_no_backup_that_the_repository_lacks(cluster: Cluster, bucket: Bucket) -> None:
    configure_workers(cluster, bucket.config_path)
    cluster.run("volume", "create", "vm", "--size", MIB)
    cluster.run("schedule", "set", "nightly", "--every", "2s", "--keep", 1, "--keep-backups", 1,
                "--repository", f"{bucket.address}/old")
    wait_until(lambda: get_state(cluster)["last_snapshot"], "the first backup")
    finish_backups(cluster)

    cluster.run("schedule", "set", "nightly", "--repository", f"{bucket.address}/new")

    check_promise(not get_state(cluster)["last_snapshot"] or bucket.list_objects("new/manifests/"),
                  "the status shows a backup, and the repository has none")
