"""A scheduled metadata backup must not replace the backup of another cluster, or another file."""

import shutil

from harness.cluster import MIB


def test_cluster_on_blank_disks_does_not_replace_the_backup(cluster):
    backup = cluster.directory / "metadata.backup"
    cluster.create_attached_volume("vm", MIB)
    for _ in range(2):
        assert cluster.run_json("metadata", "backup", backup)["volume_count"] == 1
    contents = backup.read_bytes()

    names = cluster.get_node_names("metadata") + cluster.get_node_names("storage")
    cluster.stop_all()
    for name in names:
        shutil.rmtree(cluster.directory / name)
    cluster.start_all()
    cluster.run("cluster", "form")

    assert "another cluster" in cluster.run("metadata", "backup", backup, expected_status=1).stderr
    assert backup.read_bytes() == contents


def test_metadata_backup_does_not_replace_a_volume_backup(cluster):
    backup = cluster.directory / "vm.backup"
    cluster.run("volume", "create", "vm", "--size", MIB)
    cluster.run("snapshot", "create", "vm@first")
    cluster.run("backup", "create", "vm@first", backup)
    contents = backup.read_bytes()

    refusal = cluster.run("metadata", "backup", backup, expected_status=1)

    assert "is not a metadata backup" in refusal.stderr
    assert backup.read_bytes() == contents


def test_metadata_backup_replaces_the_target_of_a_link(cluster):
    link, target = cluster.directory / "link", cluster.directory / "metadata.backup"
    cluster.run("metadata", "backup", target)
    link.symlink_to(target.name)
    cluster.run("volume", "create", "vm", "--size", MIB)

    cluster.run("metadata", "backup", link)

    assert link.is_symlink()
    assert cluster.run_json("metadata", "verify-backup", target)["volume_count"] == 1
    target.write_bytes(target.read_bytes()[:-1])
    assert "or delete it" in cluster.run("metadata", "backup", link, expected_status=1).stderr
    target.unlink()
    assert "cannot resolve" in cluster.run("metadata", "backup", link, expected_status=1).stderr
