"""A QEMU guest without a network device, which has this machine's systemd and the package."""

import os
import re
import shutil
from pathlib import Path

from harness.cluster import BINARY, REPOSITORY_DIRECTORY
from harness.guest import KERNEL_ARGUMENTS, find_kernel
from harness.load import run_tool

SYSTEMD_PATH = "/lib/systemd/systemd"
PROGRAM_PATHS = [SYSTEMD_PATH, *(f"/usr/bin/{name}" for name in
                                 ("systemctl", "bash", "install", "sleep", "stat"))]
SCRIPT_UNIT = """[Unit]
Wants=multi-user.target
SuccessAction=poweroff-immediate
FailureAction=poweroff-immediate
[Service]
ExecStart=/usr/bin/bash /root/script
StandardOutput=file:/dev/ttyS0
"""


def install_package(directory: Path) -> Path:
    """Installs and reinstalls the package in a new root directory, which it returns. Needs root."""
    run_tool(REPOSITORY_DIRECTORY / "scripts/package", BINARY,
             env=os.environ | {"CALDERA_PACKAGE_DIRECTORY": str(directory)})
    root = directory / "root"
    for path in ("etc/passwd", "etc/group", "var/lib/dpkg/status"):
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).touch()
    (package,) = directory.glob("caldera_*.deb")
    for _ in ("installation", "upgrade"):
        run_tool("dpkg", f"--root={root}", f"--log={directory}/dpkg.log", "--force-depends",
                 "--force-script-chrootless", "--install", package)
    return root


def make_bootable(root: Path) -> None:
    units = root / "etc/systemd/system"
    for name in ("dev", "proc", "sys", "run", "tmp", "root", "var/tmp", "var/log", units):
        (root / name).mkdir(parents=True, exist_ok=True)
    libraries = re.findall(r"(/\S+) \(0x", run_tool("ldd", BINARY, *PROGRAM_PATHS))
    for path in {*PROGRAM_PATHS, *libraries, "/etc/os-release"}:
        destination = root / path.lstrip("/")
        destination.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, destination)
    (root / "etc/machine-id").write_text(32 * "a" + "\n")
    for name in ("sysinit", "basic", "multi-user", "network-online"):
        (units / f"{name}.target").write_text("[Unit]\n")
    (units / "script.service").write_text(SCRIPT_UNIT)
    # The guest has no journald.
    (units.parent / "system.conf").write_text(
        "[Manager]\nShowStatus=no\nDefaultStandardOutput=null\n")


def run_under_systemd(root: Path, script: str) -> str:
    """Boots `root`, runs the shell script, and returns its output."""
    make_bootable(root)
    (root / "root/script").write_text(script)
    disk_path, console_path = root.with_name("disk"), root.with_name("console")
    run_tool("mkfs.ext4", "-q", "-d", root, disk_path, "1G")
    run_tool("qemu-system-x86_64", "-cpu", "max", "-m", 1024, "-nodefaults", "-display", "none",
             "-no-reboot", "-serial", f"file:{console_path}", "-kernel", find_kernel(),
             "-drive", f"file={disk_path},format=raw,if=none,id=disk,cache=unsafe",
             "-device", "nvme,drive=disk,serial=root",
             "-append", f"{KERNEL_ARGUMENTS} root=/dev/nvme0n1 rootwait rw init={SYSTEMD_PATH} "
                        "systemd.unit=script.service")
    return console_path.read_text(errors="replace")
