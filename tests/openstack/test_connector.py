"""The installed Python package, with real devices in a guest with Debian's kernel."""

import json
import os
import shlex
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

import pytest

from cinder_service import CinderService, format_configuration
from harness.client import Client
from harness.cluster import GIB, REPOSITORY_DIRECTORY, Cluster
from harness.device_host import DeviceHost, create_device_host
from harness.load import run_tool
from harness.temporary import create_directory
from harness.waiting import TIMEOUT_SECONDS, wait_until

TEST_DIRECTORY = Path(__file__).parent
IMAGE = b"image" * 1024 * 512 + bytes(1024 * 1024)

# Replaces `sudo cinder-rootwrap CONFIG`, since the guest's scripts run as root.
SUDO_SCRIPT = '#!/usr/bin/bash\nexec "${@:3}"\n'


@pytest.fixture(scope="module")
def host(cluster: Cluster, cinder: CinderService, cinder_directory: Path,
         api_urls: list[str]) -> Iterator[DeviceHost]:
    if os.geteuid() != 0:
        pytest.skip("dpkg and virtiofsd need root")
    with create_directory() as directory, create_device_host(directory, cluster) as host:
        (package,) = directory.glob("python3-caldera-openstack_*.deb")
        run_tool("dpkg-deb", "--extract", package, host.root)
        (host.root / "usr/bin/sudo").write_text(SUDO_SCRIPT)
        (host.root / "usr/bin/sudo").chmod(0o755)
        host.copy_directory(TEST_DIRECTORY, "/root/tests")
        (host.root / "root/cinder.conf").write_text(
            format_configuration(Path("/root"), api_urls, Path("/root/credentials")))
        shutil.copy(cinder_directory / "cinder.sqlite", host.root / "root")  # For its schema.
        host.start()
        yield host


def format_command(script_name: str, *arguments: object) -> str:
    return "PYTHONPATH=tests " + shlex.join(
        ["python3", "-W", "ignore", f"tests/guest/{script_name}", *map(str, arguments)])


def test_nova_connects_extends_and_disconnects(host: DeviceHost, cinder: CinderService) -> None:
    volume = cinder.create_volume()
    connections = [json.dumps(cinder.attach_volume(volume, "compute-0")) for _ in range(2)]
    path = f"/dev/caldera/{volume.name}"

    host.start_job(format_command("run_nova_driver.py", *connections))
    wait_until(lambda: host.run(f"ls {path} status 2>/dev/null", None), "the device exists",
               3 * TIMEOUT_SECONDS)
    cinder.extend_volume(volume, 2)
    output = host.wait_for_job()

    disk = ElementTree.fromstring(output[output.index("<disk"):output.index("</disk>")] + "</disk>")
    assert disk.find("source").attrib == {"dev": path}
    assert disk.find("driver").attrib == {"name": "qemu", "type": "raw", "cache": "none",
                                          "discard": "unmap", "io": "native"}
    assert host.run("caldera device list --json") == "[]"


def test_second_volume_of_an_image_is_a_clone(host: DeviceHost, cluster: Cluster) -> None:
    host.start_job(format_command("create_from_image.py", "/root"))
    host.wait_for_job()

    infos = [cluster.run_json("volume", "info", name) for name in host.run("cat volumes").split()]
    assert [(info["size_bytes"], info["clients"]) for info in infos] == [(GIB, []), (2 * GIB, [])]
    assert infos[1]["stored_bytes"] == 0
    assert cluster.run_json("volume", "usage", infos[0]["name"])[0]["allocated_bytes"] == len(
        IMAGE.rstrip(b"\0"))
    for info in infos:
        assert Client(cluster.attach(info["name"])).read(0, len(IMAGE)) == IMAGE
    assert host.run("caldera device list --json") == "[]"


def test_backup_service_finds_the_connector(cinder: CinderService, cinder_directory: Path) -> None:
    """In a new process, because the volume driver has registered the connector in this one."""
    script = f"""
from cinder_service import config, rpc
from cinder.volume.volume_utils import brick_get_connector
from caldera_openstack.cinder_backup import BackupManager
config.CONF([], project="cinder", default_config_files=["{cinder_directory}/cinder.conf"])
rpc.init(config.CONF)
BackupManager()
print(type(brick_get_connector("caldera", conn={{}}, expect_raw_disk=True)).__name__)
"""
    search_path = f"{TEST_DIRECTORY}:{REPOSITORY_DIRECTORY}/integrations/openstack"
    assert subprocess.check_output([sys.executable, "-c", script], text=True,
                                   env=os.environ | {"PYTHONPATH": search_path}
                                   ) == "CalderaConnector\n"
