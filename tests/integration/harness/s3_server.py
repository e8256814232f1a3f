"""A real S3 server: Ceph's gateway on one monitor and one OSD, on loopback ports."""

import contextlib
import os
import secrets
import socket
import subprocess
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import boto3
import botocore.config

from harness.temporary import create_directory
from harness.waiting import TIMEOUT_SECONDS, wait_until

ACCESS_KEY_ID = "dummy-access-key"
SECRET_ACCESS_KEY = "dummy-secret-key"

CEPH_CONFIG = """
[global]
fsid = {fsid}
mon_host = [v2:{host}:{monitor_port}]
public_addr = {host}
cluster_addr = {host}
ms_bind_msgr1 = false
ms_mon_client_mode = crc
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
keyring = {directory}/keyring
run_dir = {directory}
crash_dir = {directory}/crash
admin_socket =
log_file = {directory}/$name.log
mon_cluster_log_file = /dev/null
mon_data = {directory}/mon
mon_data_avail_crit = 0
paxos_propose_interval = 0.02
paxos_min_wait = 0.01
osd_data = {directory}/osd
osd_objectstore = memstore
memstore_device_bytes = {capacity_bytes}
osd_crush_chooseleaf_type = 0
osd_pool_default_size = 1
osd_pool_default_pg_num = 4
osd_pool_default_pgp_num = 4
osd_pool_default_pg_autoscale_mode = off
osd_op_num_shards = 2
osd_op_num_threads_per_shard = 2
osd_enable_op_tracker = false
rgw_data = {directory}/rgw
rgw_frontends = beast endpoint={host}:{port}
rgw_thread_pool_size = 32
rgw_num_control_oids = 1
# Each invalidation of the cache would wait 10 s for a gateway that was killed.
rgw_cache_enabled = false
rgw_gc_max_objs = 1
rgw_lc_max_objs = 1
rgw_enable_lc_threads = false
rgw_dynamic_resharding = false
rgw_bucket_quota_ttl = 0
rgw_max_chunk_size = 8388608
debug_rgw = 0/0
debug_ms = 0/0
debug_osd = 0/0
"""


class S3Server:
    """It has its own loopback address, so its fixed ports are free. It keeps objects in memory."""

    def __init__(self, directory: Path, capacity_bytes: int) -> None:
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.reservation = self.reserve_host()
        self.host, self.port = self.reservation.getsockname()[0], 7480
        self.endpoint = f"http://{self.host}:{self.port}"
        self.fsid = uuid.uuid4()
        (directory / "ceph.conf").write_text(CEPH_CONFIG.format(
            fsid=self.fsid, host=self.host, monitor_port=3300, port=self.port, directory=directory,
            capacity_bytes=capacity_bytes))
        self.client = boto3.session.Session().client(
            "s3", endpoint_url=self.endpoint, region_name="us-east-1",
            aws_access_key_id=ACCESS_KEY_ID, aws_secret_access_key=SECRET_ACCESS_KEY,
            config=botocore.config.Config(proxies={}, read_timeout=TIMEOUT_SECONDS,
                                          s3={"addressing_style": "path"}))

    @staticmethod
    def reserve_host() -> socket.socket:
        while True:
            reservation = socket.socket()
            try:
                reservation.bind((f"127.0.{1 + secrets.randbelow(254)}.83", 7479))
                return reservation
            except OSError:
                reservation.close()

    def run_tool(self, program: str, *arguments: object) -> None:
        result = subprocess.run([program, "--conf", self.directory / "ceph.conf",
                                 *map(str, arguments)], capture_output=True, text=True,
                                timeout=TIMEOUT_SECONDS)
        assert result.returncode == 0, f"{program} {arguments}: {result.stdout}{result.stderr}"

    def start_daemon(self, program: str, identifier: str) -> None:
        with open(self.directory / f"{program}.stderr", "ab") as log:
            self.processes[program] = subprocess.Popen(
                [program, "--conf", self.directory / "ceph.conf", "--id", identifier, "-f"],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def start_all(self) -> None:
        monitor_map, osd_uuid = self.directory / "monmap", uuid.uuid4()
        (self.directory / "osd").mkdir()
        self.run_tool("monmaptool", "--create", "--fsid", self.fsid, "--addv", "a",
                      f"[v2:{self.host}:3300]", monitor_map)
        self.run_tool("ceph-authtool", "--create-keyring", self.directory / "keyring", "--gen-key",
                      "--name", "mon.")
        self.run_tool("ceph-mon", "--id", "a", "--mkfs", "--monmap", monitor_map)
        self.start_daemon("ceph-mon", "a")
        self.run_tool("ceph", "osd", "new", osd_uuid)
        self.run_tool("ceph-osd", "--id", "0", "--osd-uuid", osd_uuid, "--mkfs")
        self.start_daemon("ceph-osd", "0")
        self.run_tool("radosgw-admin", "user", "create", "--uid=test", "--display-name=test",
                      f"--access-key={ACCESS_KEY_ID}", f"--secret={SECRET_ACCESS_KEY}")
        self.start_gateway()

    def start_gateway(self) -> None:
        def is_listening() -> bool:
            assert all(process.poll() is None for process in self.processes.values()), [
                path.read_text(errors="replace")[-2000:] for path in self.directory.glob("*.std*")]
            with socket.socket() as connection:
                return connection.connect_ex((self.host, self.port)) == 0

        self.start_daemon("radosgw", "rgw")
        wait_until(is_listening, "radosgw listens")

    def kill_daemon(self, program: str = "radosgw") -> None:
        process = self.processes.pop(program)
        process.kill()
        process.wait()

    def stop_all(self) -> None:
        for program in list(self.processes):
            self.kill_daemon(program)
        self.reservation.close()

    def create_bucket(self, name: str | None = None) -> "Bucket":
        bucket = Bucket(self, name or f"bucket-{secrets.token_hex(4)}")
        self.client.create_bucket(Bucket=bucket.name)
        return bucket


class Bucket:
    """`config_path` is a file for --s3-config, with a new encryption key."""

    def __init__(self, server: S3Server, name: str) -> None:
        self.server, self.name = server, name
        self.address = f"s3://{name}"
        self.encryption_key = secrets.token_hex(32)
        self.config_path = self.write_config()

    def write_config(self, **overrides: str) -> Path:
        settings = {"endpoint": self.server.endpoint, "access_key_id": ACCESS_KEY_ID,
                    "secret_access_key": SECRET_ACCESS_KEY,
                    "encryption_key": self.encryption_key} | overrides
        path = self.server.directory / f"{secrets.token_hex(8)}.toml"
        path.write_text("".join(f'{key} = "{value}"\n' for key, value in settings.items()))
        return path

    def call(self, operation: str, **arguments: object) -> Any:
        return getattr(self.server.client, operation)(Bucket=self.name, **arguments)

    def list_objects(self, prefix: str = "") -> dict[str, int]:
        """Returns the sizes, by key."""
        pages = self.server.client.get_paginator("list_objects_v2").paginate(
            Bucket=self.name, Prefix=prefix)
        return {item["Key"]: item["Size"] for page in pages for item in page.get("Contents", [])}

    def read_object(self, key: str) -> bytes:
        return self.call("get_object", Key=key)["Body"].read()

    def write_object(self, key: str, contents: bytes) -> None:
        self.call("put_object", Key=key, Body=contents)

    def set_quota(self, size_bytes: int | None) -> None:
        scope = ["--quota-scope=bucket", f"--bucket={self.name}"]
        self.server.run_tool("radosgw-admin", "quota", "set", *scope,
                             f"--max-size={-1 if size_bytes is None else size_bytes}")
        self.server.run_tool("radosgw-admin", "quota", "enable", *scope)


@contextlib.contextmanager
def run_s3_server(capacity_bytes: int = 1 << 30) -> Iterator[S3Server]:
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"  # For boto3.
    with create_directory() as directory:
        server = S3Server(directory, capacity_bytes)
        try:
            server.start_all()
            yield server
        finally:
            server.stop_all()
