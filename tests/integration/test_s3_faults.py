"""Exports, backups and their configuration, against an S3 server that misbehaves."""

import os
import ssl
import subprocess
import threading

import pytest

from harness.client import Client, generate_data
from harness.cluster import BINARY, MIB, run_caldera
from harness.load import run_tool
from harness.s3_mock import (DROP_CONNECTION, XML_DECLARATION, Response, S3Mock,
                             make_error_response)
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import TIMEOUT_SECONDS, wait_until
from test_scheduled_backups import configure_workers

DATA = generate_data(2 * MIB, seed=1)
REPOSITORY = "s3://backups/site"
SECRET = "dummy-secret-key"


def write_config(path, endpoint, **settings):
    settings |= {"endpoint": endpoint, "access_key_id": "dummy", "secret_access_key": SECRET,
                 "encryption_key": "ab" * 32}
    path.write_text("".join(f'{key} = "{value}"\n' for key, value in settings.items()))
    return path


@pytest.fixture
def server(scratch_directory, monkeypatch):
    with S3Mock() as mock:
        monkeypatch.setenv("CALDERA_S3_CONFIG",
                           str(write_config(scratch_directory / "s3.toml", mock.endpoint)))
        yield mock


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    client = Client(cluster.create_attached_volume("vm", len(DATA)))
    client.write(0, DATA)
    client.disconnect()
    cluster.run("snapshot", "create", "vm@first")
    return cluster


def is_completion(request):
    return request.method == "POST" and "uploadId" in request.query


def test_export_survives_each_uncertain_completion(cluster, server):
    def lose_response(request):
        server.apply_request(request)
        return DROP_CONNECTION

    faults = {"truncated": lambda _: Response(200, XML_DECLARATION + b"  ",
                                              {"Connection": "close", "Content-Length": None}),
              "internal-error": lambda _: make_error_response(200, "InternalError"),
              "lost-response": lose_response}
    keys = list(faults)
    server.hook = lambda request: (is_completion(request) and request.key in faults
                                   and faults.pop(request.key)(request))
    for key in keys:
        cluster.run("volume", "export", "vm@first", f"s3://backups/{key}")
    assert not faults
    assert server.objects == dict.fromkeys(keys, DATA)


@pytest.mark.parametrize("paused_step", ["part", "completion"])
def test_overlapping_exports_replace_nothing(cluster, server, paused_step):
    """The server ignores If-None-Match in a completion, as Ceph 16 does."""
    cluster.run("volume", "create", "empty", "--size", MIB)
    statuses = {}

    def run_export(name):
        statuses[name] = cluster.run("volume", "export", name, "s3://backups/image",
                                     expected_status=None).returncode

    def interleave_export(request):
        if is_completion(request):
            del request.headers["if-none-match"]
        is_step = "partNumber" in request.query if paused_step == "part" else is_completion(request)
        if is_step and "empty" not in statuses:
            statuses["empty"] = None
            run_export("empty")

    server.hook = interleave_export
    run_export("vm@first")

    assert sorted(statuses.values()) == [0, 1]
    assert server.objects == {"image": DATA if statuses["empty"] else bytes(MIB)}


def test_retry_replaces_the_half_of_an_interrupted_upload(cluster, server):
    truncated_keys = []

    def keep_half(request):
        if request.method == "PUT" and "/data/" in request.key and not truncated_keys:
            truncated_keys.append(request.key)
            server.objects[request.key] = request.body[:len(request.body) // 2]
            return DROP_CONNECTION

    server.hook = keep_half
    cluster.run("backup", "create", "vm@first", REPOSITORY)
    assert truncated_keys
    cluster.run("backup", "verify", REPOSITORY)


def test_silent_request_is_repeated(cluster, server):
    cluster.run("backup", "create", "vm@first", REPOSITORY)
    silent_keys, has_ended = [], threading.Event()

    def ignore_first_download(request):
        if "/data/" in request.key and not silent_keys:
            silent_keys.append(request.key)
            has_ended.wait(TIMEOUT_SECONDS)

    server.hook = ignore_first_download
    run_caldera("backup", "verify", REPOSITORY, "--timeout", 5)
    has_ended.set()
    assert silent_keys


def test_verification_skips_a_backup_that_expires_meanwhile(cluster, server):
    cluster.run("backup", "create", "vm@first", REPOSITORY)
    cluster.run("snapshot", "create", "vm@second")

    def expire_backup(request):
        if "/data/" in request.key:
            server.hook = None
            cluster.run("backup", "create", "vm@second", REPOSITORY, "--full", "--keep", 1)

    server.hook = expire_backup
    assert cluster.run_json("backup", "verify", REPOSITORY) == []


def test_repository_is_created_although_reads_of_missing_objects_are_denied(cluster, server):
    server.hook = lambda request: (
        request.method == "GET" and request.key and request.key not in server.objects
        and make_error_response(403, "AccessDenied"))
    cluster.run("backup", "create", "vm@first", REPOSITORY)
    assert len(cluster.run_json("backup", "verify", REPOSITORY)) == 1


def test_incomplete_import_gets_no_backup(cluster, server):
    configure_workers(cluster, os.environ["CALDERA_S3_CONFIG"])

    def list_backup_names():
        return [backup["snapshot"] for backup in cluster.run_json("backup", "list", REPOSITORY)]

    with subprocess.Popen([BINARY, "--config", cluster.directory / "client.toml", "volume",
                           "import", "-", "imported", "--size", str(8 * len(DATA))],
                          stdin=subprocess.PIPE) as process:
        process.stdin.write(5 * DATA)
        process.stdin.flush()
        wait_until(lambda: len(cluster.run_json("volume", "list")) == 2, "the import starts")
        cluster.run("schedule", "set", "frequent", "--every", "1s", "--keep", 9, "--repository",
                    REPOSITORY, "--keep-backups", 99)
        wait_until(lambda: len(server.list_keys("site/manifests/")) >= 4, "four backups")
        assert all(name.startswith("vm@") for name in list_backup_names())
        process.communicate(3 * DATA, TIMEOUT_SECONDS)
    assert process.returncode == 0
    wait_until(lambda: any(name.startswith("imported@") for name in list_backup_names()),
               "the complete volume has a backup")


def test_spurious_failed_precondition_is_no_scheduled_backup(cluster, server):
    configure_workers(cluster, os.environ["CALDERA_S3_CONFIG"])
    server.hook = lambda request: ("/manifests/" in request.query.get("prefix", "")
                                   and server.list_keys("site/data/")
                                   and make_error_response(412, "PreconditionFailed"))
    cluster.run("schedule", "set", "frequent", "--every", "1s", "--keep", 9, "--repository",
                REPOSITORY, "--keep-backups", 99)

    wait_until(lambda: "HTTP 412" in cluster.read_logs()["worker-0"], "the worker gets the error")

    assert "backup skipped" not in cluster.read_logs()["worker-0"]
    wait_until(lambda: "HTTP 412" in cluster.run("status").stdout, "the status shows the error")


def test_unknown_key_does_not_print_its_value(scratch_directory):
    path = write_config(scratch_directory / "s3.toml", "http://127.0.0.1:1")
    text = path.read_text()
    for mistake in (text.replace("secret_access_key", "aws_secret_access_key"),
                    f"[default]\n{text}"):
        path.write_text(mistake)
        result = run_caldera("backup", "list", REPOSITORY, "--s3-config", path, expected_status=2)
        assert "unknown key" in result.stderr and SECRET not in result.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")
def test_authority_replaces_the_certificates_of_the_system(scratch_directory):
    system_directory = scratch_directory / "certs"
    system_directory.mkdir()
    public, private = system_directory / "ca-certificates.crt", scratch_directory / "private.crt"
    for path in (private, public):
        run_tool("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj",
                 f"/CN={path.stem}", "-addext", "subjectAltName=IP:127.0.0.1", "-keyout",
                 scratch_directory / "key", "-out", path)
    run_tool("openssl", "rehash", system_directory)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(public, scratch_directory / "key")

    with S3Mock(tls_context=context) as server:
        for authority, expected in [(public, "has no backups"), (private, "certificate")]:
            config_path = write_config(scratch_directory / "s3.toml", server.endpoint,
                                       authority=authority)
            result = subprocess.run(
                ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/ssl/certs && exec "$@"',
                 system_directory, BINARY, "backup", "list", REPOSITORY, "--s3-config",
                 config_path], capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
            assert expected in result.stderr


def test_backup_after_the_damage_of_a_pack_is_restorable(cluster, server):
    cluster.run("backup", "create", "vm@first", REPOSITORY)
    server.damage_largest_object()
    cluster.run("snapshot", "create", "vm@second")

    cluster.run("backup", "create", "vm@second", REPOSITORY)

    cluster.run("backup", "restore", f"{REPOSITORY}/vm@second", "restored")
