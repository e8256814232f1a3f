"""A QEMU guest without a network device, which has this machine's systemd and the package."""

import os
import re
import shutil
from pathlib import Path

from harness.cluster import BINARY, REPOSITORY_DIRECTORY
from harness.guest import KERNEL_ARGUMENTS, find_kernel
from harness.load import run_tool
from harness.waiting import TIMEOUT_SECONDS

SYSTEMD_PATH = "/lib/systemd/systemd"
PROGRAM_PATHS = [SYSTEMD_PATH, *(f"/usr/bin/{name}" for name in
                                 ("systemctl", "bash", "install", "sleep", "stat"))]
# By default, systemctl fails after 25 s, which an emulated guest on a busy machine can exceed.
SCRIPT_UNIT = f"""[Unit]
Wants=multi-user.target
SuccessAction=poweroff-immediate
FailureAction=poweroff-immediate
[Service]
Environment=SYSTEMD_BUS_TIMEOUT={TIMEOUT_SECONDS}
ExecStart=/usr/bin/bash /root/script
StandardOutput=file:/dev/ttyS0
"""


def run_package_installation(root: Path) -> None:
    """Installs the package that install_package() has built beside `root`."""
    (package,) = root.parent.glob("caldera_*.deb")
    run_tool("dpkg", f"--root={root}", f"--log={root.parent}/dpkg.log", "--force-depends",
             "--force-script-chrootless", "--install", package)


def install_package(directory: Path) -> Path:
    """Installs and reinstalls the package in a new root directory, which it returns. Needs root."""
    run_tool(REPOSITORY_DIRECTORY / "scripts/package", BINARY,
             env=os.environ | {"CALDERA_PACKAGE_DIRECTORY": str(directory),
                               "DPKG_DEB_COMPRESSOR_TYPE": "none"})
    root = directory / "root"
    for path in ("etc/passwd", "etc/group", "var/lib/dpkg/status"):
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).touch()
    for _ in ("installation", "upgrade"):
        run_package_installation(root)
    return root


def make_bootable(root: Path, extra_program_paths: tuple[str, ...]) -> None:
    program_paths = [*PROGRAM_PATHS, *extra_program_paths]
    units = root / "etc/systemd/system"
    for name in ("dev", "proc", "sys", "run", "tmp", "root", "var/tmp", "var/log", units):
        (root / name).mkdir(parents=True, exist_ok=True)
    libraries = re.findall(r"(/\S+) \(0x", run_tool("ldd", BINARY, *program_paths))
    for path in {*program_paths, *libraries, "/etc/os-release"}:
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


def make_qemu_command(root: Path, script: str, extra_program_paths: tuple[str, ...] = (),
                      disk_size: str = "1G", kernel_arguments: str = "",
                      kernel_path: Path | None = None) -> list[str]:
    """Returns the command that boots `root` and runs the shell script, with its output in the file
    `console` beside `root`."""
    make_bootable(root, extra_program_paths)
    (root / "root/script").write_text(script)
    disk_path = root.with_name("disk")
    run_tool("mkfs.ext4", "-q", "-d", root, disk_path, disk_size)
    return ["qemu-system-x86_64", "-cpu", "max", "-m", "1024", "-nodefaults", "-display", "none",
            "-no-reboot", "-serial", f"file:{root.with_name('console')}",
            "-kernel", str(kernel_path or find_kernel()),
            "-drive", f"file={disk_path},format=raw,if=none,id=disk,cache=unsafe",
            "-device", "nvme,drive=disk,serial=root",
            "-append", f"{KERNEL_ARGUMENTS} root=/dev/nvme0n1 rootwait rw init={SYSTEMD_PATH} "
                       f"systemd.unit=script.service {kernel_arguments}"]


def run_under_systemd(root: Path, script: str, extra_program_paths: tuple[str, ...] = ()) -> str:
    """Boots `root`, runs the shell script, and returns its output."""
    run_tool(*make_qemu_command(root, script, extra_program_paths))
    return root.with_name("console").read_text(errors="replace")
