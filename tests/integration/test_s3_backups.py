"""The backup, import and export commands with s3:// addresses and with pipes."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.client import Client, ModelClient, assert_contents, assert_same_data
from harness.cluster import BINARY, GIB, MIB, Cluster, run_caldera
from harness.s3_server import SECRET_ACCESS_KEY, Bucket
from harness.temporary import run_cluster
from harness.waiting import TIMEOUT_SECONDS


def assert_restores(cluster: Cluster, address: str, expected: bytes) -> None:
    cluster.run("backup", "restore", address, "restored")
    assert_contents(cluster.attach("restored"), expected)
    cluster.run("volume", "detach", "restored", "--force")
    cluster.run("volume", "delete", "restored", "--yes")


def run_with_pipes(cluster: Cluster, *arguments: object, data: bytes = b"",
                   expected_status: int = 0, cwd: Path | None = None) -> tuple[bytes, str]:
    result = subprocess.run([BINARY, "--config", cluster.directory / "client.toml",
                             *map(str, arguments)], input=data, capture_output=True, cwd=cwd,
                            timeout=TIMEOUT_SECONDS)
    assert result.returncode == expected_status, result.stderr
    return result.stdout, result.stderr.decode()


def test_each_retained_backup_restores_in_a_new_cluster(bucket: Bucket) -> None:
    repository = f"{bucket.address}/site a/+1"
    expected = {}
    with run_cluster() as cluster:
        model = ModelClient(cluster.create_attached_volume("vm", 12 * MIB + 512))
        model.fill()
        for night in range(4):
            cluster.run("snapshot", "create", f"vm@{night}")
            report = cluster.run_json("backup", "create", f"vm@{night}", repository, "--keep", 3)
            assert (report["copied_bytes"] > 12 * MIB) == (night == 0)
            expected[f"vm@{night}"] = bytes(model.contents)
            model.modify(20)
        cluster.run("volume", "rename", "vm", "renamed")
        assert cluster.run_json("backup", "create", "renamed@3", repository)["name"] == "vm@3"
        cluster.run("snapshot", "create", "renamed@4")
        cluster.run("backup", "create", "renamed@4", repository, "--keep", 3)
        expected["renamed@4"] = bytes(model.contents)

        sparse = Client(cluster.create_attached_volume("sparse", 100 * GIB))
        sparse.write(77 * GIB - 4096, b"x" * 8192)
        cluster.run("snapshot", "create", "sparse@0")
        assert cluster.run_json("backup", "create", "sparse@0", repository)["copied_bytes"] == 8192

    backups = run_caldera("backup", "verify", repository).stdout.splitlines()[1:]
    assert [line.split()[0] for line in backups] == ["renamed@4", "sparse@0", "vm@2", "vm@3"]
    assert all("incremental" in line for line in backups if "sparse" not in line)
    for key in bucket.list_objects():
        assert "sparse" not in key and b"sparse" not in bucket.read_object(key)

    with run_cluster() as cluster:
        for name in ("vm@2", "vm@3", "renamed@4"):
            assert_restores(cluster, f"{repository}/{name}", expected[name])
        cluster.run("backup", "restore", f"{repository}/sparse@0", "sparse")
        assert Client(cluster.attach("sparse")).read(77 * GIB - 8192, 16384) == (
            bytes(4096) + b"x" * 8192 + bytes(4096))

        cluster.run("snapshot", "create", "sparse@1")
        assert "another cluster" in cluster.run("backup", "create", "sparse@1", repository,
                                                expected_status=1).stderr
        deleted = cluster.run_json("backup", "expire", repository, "renamed", "--keep", 1, "--yes")
        assert [backup["snapshot"] for backup in deleted] == ["vm@2", "vm@3"]
        assert_restores(cluster, f"{repository}/id:{deleted[0]['volume_id']}@4",
                        expected["renamed@4"])
        for name in ("renamed", "sparse"):
            cluster.run("backup", "expire", repository, name, "--keep", 0, "--yes")
        assert cluster.run_json("backup", "list", repository) == []
        assert not any("/data/" in key for key in bucket.list_objects())


def test_failures_are_clear_and_keep_the_good_backups(cluster: Cluster, bucket: Bucket) -> None:
    model = ModelClient(cluster.create_attached_volume("vm", 8 * MIB))
    expected = {}
    for day in ("monday", "tuesday"):
        model.fill()
        cluster.run("snapshot", "create", f"vm@{day}")
        expected[day] = bytes(model.contents)
    cluster.run("backup", "create", "vm@monday", bucket.address)
    monday, objects = f"{bucket.address}/vm@monday", bucket.list_objects()
    create = ("create", "vm@tuesday", bucket.address, "--keep", 1)

    def assert_failure(message: str, *arguments: object, status: int = 1) -> None:
        output = cluster.run("backup", *arguments, expected_status=status).stderr
        assert message in output
        assert SECRET_ACCESS_KEY not in output and bucket.encryption_key[:16] not in output
        assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["vm"]

    for message, status, settings in [
        ("another encryption_key", 1, {"encryption_key": "ab" * 32}),
        ("denied access", 1, {"secret_access_key": "wrong"}),
        ("64 hexadecimal digits", 2, {"encryption_key": bucket.encryption_key[:-1]}),
        ("expected lines", 2, {"secret_access_key": f'" {SECRET_ACCESS_KEY}'}),
        ("expected https://", 2, {"endpoint": f"http://user:{SECRET_ACCESS_KEY}@127.0.0.1"}),
    ]:
        for command in (create, ("list", bucket.address), ("restore", monday, "new")):
            assert_failure(message, *command, "--s3-config", bucket.write_config(**settings),
                           status=status)
    assert_failure("bucket does not exist", "list", "s3://absent")
    assert_failure("has no backups", "list", f"{bucket.address}/absent")
    assert_failure("has no backup vm@absent", "restore", f"{bucket.address}/vm@absent", "new")
    assert_failure("VOLUME@SNAPSHOT", "restore", bucket.address, "new", status=2)

    key = next(key for key in objects if key.startswith("data/"))
    intact = bucket.read_object(key)
    for damaged in (intact[:-1], intact[:999] + bytes(8) + intact[1007:], None):
        if damaged:
            bucket.write_object(key, damaged)
        else:
            bucket.call("delete_object", Key=key)
        assert_failure(key, "verify", bucket.address)
        assert_failure(key, "restore", monday, "new")
    bucket.write_object(key, intact)

    bucket.server.kill_daemon()
    assert_failure("connection failed", "list", bucket.address, "--timeout", 1)
    bucket.set_quota(9 * MIB)
    bucket.server.start_gateway()
    assert_failure("bucket is full", *create)
    assert bucket.list_objects() == objects
    assert_restores(cluster, monday, expected["monday"])

    bucket.server.kill_daemon()
    bucket.set_quota(None)
    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(cluster.run, "backup", *create) for _ in range(3)]
        bucket.server.start_gateway()
        for writer in writers:
            writer.result()
    verified = cluster.run_json("backup", "verify", bucket.address)
    assert [entry["snapshot"] for entry in verified] == ["vm@tuesday"]
    assert len(bucket.list_objects()) == len(objects)
    assert_restores(cluster, f"{bucket.address}/vm@tuesday", expected["tuesday"])


def test_old_snapshot_does_not_displace_a_newer_backup(cluster: Cluster, bucket: Bucket) -> None:
    model = ModelClient(cluster.create_attached_volume("vm", MIB))
    expected = {}
    for name in ("vm@older", "vm@old", "vm@new"):
        model.modify(10)
        cluster.run("snapshot", "create", name)
        expected[name] = bytes(model.contents)
    for name in reversed(expected):
        cluster.run("backup", "create", name, bucket.address, "--keep", 1)
        if name == "vm@new":
            cluster.run("snapshot", "delete", name, "--yes")
    assert cluster.run_json("backup", "expire", bucket.address, "vm", "--keep", 1, "--yes") == []
    for name, contents in expected.items():
        assert_restores(cluster, f"{bucket.address}/{name}", contents)
    cluster.run("snapshot", "create", "vm@newest")
    cluster.run("backup", "create", "vm@newest", bucket.address, "--keep", 1)
    assert len(cluster.run_json("backup", "list", bucket.address)) == 1
    assert_restores(cluster, f"{bucket.address}/vm@newest", expected["vm@new"])


def test_listing_has_several_pages(cluster: Cluster, bucket: Bucket) -> None:
    cluster.run("volume", "create", "vm", "--size", MIB)
    cluster.run("snapshot", "create", "vm@monday")
    cluster.run("backup", "create", "vm@monday", bucket.address)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda index: bucket.write_object(f"manifests/-{index}", b""),
                          range(1001)))
    assert len(cluster.run_json("backup", "list", bucket.address)) == 1


def test_raw_images_as_objects_and_pipes(cluster: Cluster, bucket: Bucket) -> None:
    image = os.urandom(9 * MIB) + bytes(20 * MIB) + os.urandom(MIB) + bytes(3 * MIB + 512)
    bucket.write_object("disk.raw", image[:-100])
    cluster.run("volume", "import", f"{bucket.address}/disk.raw", "vm")
    cluster.run("volume", "export", "vm", f"{bucket.address}/copy.raw")
    assert_same_data(bucket.read_object("copy.raw"), image)
    assert "exists" in cluster.run("volume", "export", "vm", f"{bucket.address}/disk.raw",
                                   expected_status=1).stderr
    assert "missing" in cluster.run("volume", "import", f"{bucket.address}/absent", "new",
                                    expected_status=1).stderr

    run_with_pipes(cluster, "volume", "import", "-", "piped", "--size", len(image), data=image)
    assert_same_data(run_with_pipes(cluster, "volume", "export", "piped", "-", "--json")[0], image)
    for message, status, data, options in [
        ("has only", 1, image[:-1], ["--size", len(image)]),
        ("has more than", 1, image[:MIB + 1], ["--size", MIB]),
        ("qcow2", 2, b"QFI\xfb" + image[4:MIB], ["--size", MIB]),
        ("--size is required", 2, b"", []),
    ]:
        assert message in run_with_pipes(cluster, "volume", "import", "-", "new", *options,
                                         data=data, expected_status=status)[1]
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["piped", "vm"]


def test_backup_files_through_pipes(cluster: Cluster, scratch_directory: Path) -> None:
    model = ModelClient(cluster.create_attached_volume("vm", 10 * MIB))
    model.fill()
    cluster.run("snapshot", "create", "vm@monday")
    full = run_with_pipes(cluster, "backup", "create", "vm@monday", "-")[0]
    (scratch_directory / "full").write_bytes(full)
    model.modify(30)
    cluster.run("snapshot", "create", "vm@tuesday")
    increment = run_with_pipes(cluster, "backup", "create", "vm@tuesday", "-", "--base", "full",
                               cwd=scratch_directory)[0]
    run_with_pipes(cluster, "backup", "verify", "-", data=full)
    for damaged in (b"", full[:-1], full[:-40], full + b"x", full[:999] + bytes(8) + full[1007:]):
        assert "damaged" in run_with_pipes(cluster, "backup", "restore", "-", "restored",
                                           data=damaged, expected_status=1)[1]
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["vm"]
    run_with_pipes(cluster, "backup", "restore", "-", "restored", data=increment,
                   cwd=scratch_directory)
    assert_contents(cluster.attach("restored"), model.contents)
