"""Upgrades the disks that each release wrote. docs/formats.md describes the fixtures."""

import contextlib
import random
import socket
import struct
from pathlib import Path

import nbd
import pytest

from harness.api import ApiClient
from harness.client import Client, expect_nbd_error
from harness.cluster import Cluster
from harness.metadata_node import run_extra_metadata_node
from harness.sparse_contents import compute_digest, modify_regions, read_regions
from harness.stored_state import (BUCKET_NAME, FIXTURE_DIRECTORY, REPLACEMENT_NODE, REPOSITORY,
                                  HistoryWriter, compute_digests, extract_fixture, load_settings,
                                  load_version_2_settings, load_version_4_settings)
from harness.waiting import TIMEOUT_SECONDS, wait_until

NEWEST_FORMAT_VERSION = 5


@contextlib.contextmanager
def lock_addresses(cluster):
    """Copies of a fixture have the same addresses, so only one can run at a time."""
    with socket.socket(socket.AF_UNIX) as lock:
        name = "\0caldera-test-" + cluster.get_nodes()["metadata-0"]["host"]

        def try_lock():
            with contextlib.suppress(OSError):
                lock.bind(name)
                return True

        wait_until(try_lock, "no other test runs the fixture", 4 * TIMEOUT_SECONDS)
        yield


@contextlib.contextmanager
def run_until_power_loss(cluster):
    with (lock_addresses(cluster),
          run_extra_metadata_node(cluster, REPLACEMENT_NODE, 0) as replacement):
        try:
            cluster.start_all()
            yield
            cluster.kill_nodes(*cluster.get_node_names())
            replacement.kill()
        finally:
            cluster.stop_all()


def read_contents(cluster):
    options = {volume["name"]: ["--shared"] if volume["shared"] else []
               for volume in cluster.run_json("volume", "list")}
    options |= {f"{snapshot['volume']}@{snapshot['name']}": []
                for snapshot in cluster.run_json("snapshot", "list")}
    return {name: bytearray(read_regions(cluster.attach(name, *options[name]))) for name in options}


def read_superblock_versions(cluster):
    versions = set()
    for path in cluster.directory.glob("*/disk"):
        with path.open("rb") as disk:
            versions |= {struct.unpack_from("<I", disk.read(4096), 12)[0] for _ in range(2)}
    return versions


@pytest.mark.parametrize("release", sorted(path.name for path in FIXTURE_DIRECTORY.iterdir()))
def test_upgrade_keeps_every_volume_and_snapshot(scratch_directory, release):
    manifest = extract_fixture(release, scratch_directory)
    cluster = Cluster(scratch_directory)
    stored_versions = read_superblock_versions(cluster)
    writer = HistoryWriter(cluster)
    writer.random = random.Random("after the upgrade")

    with run_until_power_loss(cluster):
        assert load_settings(cluster) == manifest["settings"]
        for name, uri in manifest["uris"].items():
            assert compute_digest(read_regions(uri)) == manifest["digests"][name]
        writer.contents = read_contents(cluster)
        assert compute_digests(writer.contents) == manifest["digests"]
        modify_regions(Client(manifest["uris"]["old-clone"]), writer.contents["old-clone"],
                       writer.random, 50)
        cluster.wait_until_consistent()
        assert {cluster.get_status()["format_version"]} == stored_versions
        assert read_superblock_versions(cluster) == stored_versions

        for _ in ("raises the version", "has nothing to do"):
            cluster.run("cluster", "finalize-upgrade", "--yes")
        assert cluster.get_status()["format_version"] == NEWEST_FORMAT_VERSION

    with run_until_power_loss(cluster):
        wait_until(lambda: read_superblock_versions(cluster) == {NEWEST_FORMAT_VERSION},
                   "every superblock is raised")
        modify_regions(Client(manifest["uris"]["old-clone"]), writer.contents["old-clone"],
                       writer.random, 50)
        cluster.run("snapshot", "detach", "old-flattened@first")
        writer.delete_snapshot("old-flattened@first")
        writer.overwrite_until_compacted("old-flattened")

    with run_until_power_loss(cluster):
        assert compute_digests(read_contents(cluster)) == compute_digests(writer.contents)
        cluster.wait_until_consistent()
    assert not cluster.get_crash_reports()
    # A node that took its disk for damaged could have been refilled by the others.
    for name, log in cluster.read_logs().items():
        assert " error " not in log, f"{name}:\n{log}"


@pytest.mark.parametrize("is_finalized", [False, True])
@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0"])
def test_upgrade_keeps_groups_protection_trash_and_backups(scratch_directory, release,
                                                           is_finalized):
    manifest = extract_fixture(release, scratch_directory)
    cluster = Cluster(scratch_directory)

    with run_until_power_loss(cluster):
        if is_finalized:
            cluster.run("cluster", "finalize-upgrade", "--yes")
        assert load_version_2_settings(cluster) == manifest["version_2_settings"]
        for name in manifest["trash_digests"]:
            cluster.run("trash", "restore", name)
        for name in manifest["backup_digests"]:
            cluster.run("backup", "restore", scratch_directory / name, name)
        expected = manifest["trash_digests"] | manifest["backup_digests"]
        assert len(expected) == 4
        assert compute_digests({name: read_regions(cluster.attach(name))
                                for name in expected}) == expected


@pytest.mark.parametrize("is_finalized", [False, True])
def test_upgrade_keeps_clients_tokens_and_the_repository(scratch_directory, s3_server, monkeypatch,
                                                         is_finalized):
    manifest = extract_fixture("0.4.0", scratch_directory)
    cluster = Cluster(scratch_directory)
    bucket, object_directory = s3_server.create_bucket(BUCKET_NAME), scratch_directory / BUCKET_NAME
    for path in filter(Path.is_file, object_directory.rglob("*")):
        bucket.write_object(str(path.relative_to(object_directory)), path.read_bytes())
    monkeypatch.setenv("CALDERA_S3_CONFIG",
                       str(bucket.write_config(encryption_key=manifest["encryption_key"])))

    with run_until_power_loss(cluster):
        if is_finalized:
            cluster.run("cluster", "finalize-upgrade", "--yes")
        assert load_version_4_settings(cluster) == manifest["version_4_settings"]
        for prefix, secret in manifest["token_secrets"].items():
            api = ApiClient(cluster, node_name="metadata-2")
            api.token = secret
            assert [volume["name"] for volume in api.call("GET", "/v1/volumes")["items"]] == [
                f"{prefix}-moved"]
        for name, uris in manifest["client_uris"].items():
            with pytest.raises(nbd.Error):
                Client(uris["revoked"])
            for state in ("fenced", "read_only"):
                with expect_nbd_error("EPERM"):
                    Client(uris[state]).write(0, b"refused")
            contents = bytearray(read_regions(uris["read_only"]))
            assert compute_digest(contents) == manifest["digests"][name]
            modify_regions(Client(uris["owner"]), contents, random.Random(name), 10)
            assert read_regions(uris["read_only"]) == contents

        cluster.run("snapshot", "create", "old-moved@later")
        cluster.run("backup", "create", "old-moved@later", REPOSITORY)
        backups = {backup["snapshot"]: backup
                   for backup in cluster.run_json("backup", "verify", REPOSITORY)}
        assert backups["old-moved@later"]["incremental"]
        expected = manifest["repository_digests"] | {
            "old-moved@later": compute_digest(read_regions(cluster.attach("old-moved@later")))}
        assert backups.keys() == expected.keys()
        for index, (name, digest) in enumerate(expected.items()):
            cluster.run("backup", "restore", f"{REPOSITORY}/{name}", f"restored-{index}")
            assert compute_digest(read_regions(cluster.attach(f"restored-{index}"))) == digest
