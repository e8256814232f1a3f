"""A QEMU guest as the host of mapped devices, for a test machine whose kernel lacks the driver.

It has Debian's kernel, systemd, the package, this machine's /usr, and the credentials of a cluster.
"""

import base64
import contextlib
import lzma
import shlex
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import REPOSITORY_DIRECTORY, Cluster
from harness.guest import NETWORK_ARGUMENTS, find_kernel
from harness.systemd_guest import install_package, make_qemu_command
from harness.waiting import TIMEOUT_SECONDS, wait_until

# scripts/test extracts there the packages that only this guest needs.
PACKAGE_DIRECTORY = REPOSITORY_DIRECTORY / "build/guest-packages"
KERNEL_VERSIONS = ["6.1", "6.12"]

MODULES = ["virtio_ring", "virtio", "virtio_pci_legacy_dev", "virtio_pci_modern_dev", "virtio_pci",
           "failover", "net_failover", "virtio_net", "fuse", "virtiofs", "overlay"]

# The loopback addresses of the cluster are routed to QEMU's user network. Each line on the second
# serial port is a script in Base64, and is answered with its exit status and its output.
BOOT_SCRIPT = f"""
set -e
for module in {" ".join(MODULES)}; do
  test ! -e /$module.ko || /busybox insmod /$module.ko
done
/busybox mkdir -p /shared
/busybox mount -t virtiofs -o ro usr /shared
/busybox mount -t overlay -o lowerdir=/usr:/shared overlay /usr
export PATH=/usr/sbin:/usr/bin CALDERA_CONFIG=/root/client.toml
ln -sfT /usr/lib/modules /lib/modules
ln -sfT /usr/bin /bin
hostname device-host
/busybox ip address flush dev lo
/busybox ip address add 127.0.0.1/32 dev lo
echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet
/busybox ifconfig eth0 10.0.2.15
/busybox ip route add 127.0.0.0/8 via 10.0.2.2
systemctl start caldera-relays
exec 3<>/dev/ttyS1
stty raw -echo <&3
echo ready >&3
set +e
cd /root
while read -r script <&3; do
  bash -e -o pipefail -c "$(base64 -d <<<"$script")" &>/run/output </dev/null 3>&-
  echo "$? $(base64 -w 0 /run/output)" >&3
  rm /run/output
done
"""

# Replaces the empty targets with Debian's, without the services that those want. It starts udev,
# and a service that stops the network when ifupdown would. The shell outlasts all other units.
DISTRIBUTION_TARGETS_SCRIPT = """
cp -rsn /usr/lib/udev /lib/
cp -sn /usr/lib/systemd/systemd-* /lib/systemd/
ln -sfT /usr/sbin /sbin
cd /etc/systemd/system
rm sysinit.target basic.target multi-user.target network-online.target
for name in sysinit basic multi-user sockets timers; do
  mkdir $name.target.wants
  for path in /usr/lib/systemd/system/$name.target.wants/*; do
    ln -s /dev/null $name.target.wants/${path##*/}
  done
done
cat >script.service <<END
[Unit]
DefaultDependencies=no
IgnoreOnIsolate=yes
[Service]
ExecStart=/usr/bin/bash /root/script
END
cat >networking.service <<END
[Unit]
DefaultDependencies=no
Wants=network.target
After=local-fs.target
Before=network.target shutdown.target
Conflicts=shutdown.target
[Service]
Type=oneshot
RemainAfterExit=yes
ExecStop=/busybox ifconfig eth0 down
END
ln -s ../networking.service multi-user.target.wants/
echo LogTarget=console >>../system.conf
mkdir -p caldera-devices.service.d /etc/udev
printf '[Service]\\nStandardOutput=file:/dev/ttyS0\\n' >caldera-devices.service.d/output.conf
echo resolve_names=never >/etc/udev/udev.conf
systemctl daemon-reload
systemctl start multi-user.target systemd-udevd-{control,kernel}.socket systemd-udevd
"""


def find_extracted_package(name: str) -> Path:
    if not (PACKAGE_DIRECTORY / name).exists():
        pytest.skip(f"{PACKAGE_DIRECTORY / name} does not exist")
    return PACKAGE_DIRECTORY / name


class DeviceHost:
    def __init__(self, directory: Path, cluster: Cluster) -> None:
        """Files that are added to `root` before the first start() appear in the guest."""
        self.root = install_package(directory)
        self.console_path = directory / "console"
        self.cpu_count = 2
        self.memory_mib = 1024
        self.root_disk_size = "1G"
        self.forwarded_addresses: list[tuple[str, int]] = []  # To the same ports of the guest.
        self.kernel_arguments = ""
        self.kernel_path: Path | None = None
        self.qemu_command: list[str] = []
        self.processes = contextlib.ExitStack()
        shutil.copy("/bin/busybox", self.root)
        drivers = Path("/lib/modules", find_kernel().name.removeprefix("vmlinuz-"), "kernel")
        for module in MODULES:
            shutil.copy(next(drivers.rglob(f"{module}.ko")), self.root)
        self.copy_directory(Path("/etc/alternatives"), "/etc/alternatives")
        self.copy_directory(cluster.directory / "credentials", "/root/credentials")
        config = (cluster.directory / "client.toml").read_text()
        (self.root / "root/client.toml").write_text(config.replace(str(cluster.directory), "/root"))
        (self.root / "etc/passwd").write_text("root:x:0:0::/root:/usr/bin/bash\n")
        (self.root / "etc/group").write_text("root:x:0:\n")

    def copy_directory(self, path: Path, guest_path: str) -> None:
        shutil.copytree(path, self.root / guest_path.lstrip("/"), symlinks=True, dirs_exist_ok=True)

    def select_kernel(self, version: str) -> None:
        """`version` is one of KERNEL_VERSIONS, whose first is the default."""
        if version == KERNEL_VERSIONS[0]:
            return
        package = find_extracted_package(f"linux-image-{version}-cloud-amd64")
        self.kernel_path = next(package.glob("boot/vmlinuz-*"))
        self.copy_directory(package / "lib/modules", "/usr/lib/modules")
        for module in MODULES:
            (self.root / f"{module}.ko").unlink()
            for path in package.rglob(f"{module}.ko.xz"):  # The others are built in.
                (self.root / f"{module}.ko").write_bytes(lzma.decompress(path.read_bytes()))

    def start_distribution_targets(self) -> None:
        self.run(DISTRIBUTION_TARGETS_SCRIPT)

    def power_off(self) -> None:
        """Returns at the end of an orderly shutdown. It needs start_distribution_targets()."""
        self.run("(sleep 0.5; systemctl start --no-block poweroff.target) &")
        wait_until(lambda: "Power down" in self.read_console(), "the host powers off")
        self.cut_power()

    def start_process(self, *arguments: str) -> None:
        process = self.processes.enter_context(subprocess.Popen(arguments))
        self.processes.callback(process.kill)

    def start(self) -> None:
        self.qemu_command = self.qemu_command or make_qemu_command(
            self.root, BOOT_SCRIPT, disk_size=self.root_disk_size,
            kernel_arguments=self.kernel_arguments, kernel_path=self.kernel_path)
        network_arguments = NETWORK_ARGUMENTS.replace("user,", "user," + "".join(
            f"hostfwd=tcp:{host}:{port}-:{port}," for host, port in self.forwarded_addresses))
        sockets = Path(self.processes.enter_context(tempfile.TemporaryDirectory()))
        self.start_process("/usr/lib/qemu/virtiofsd", f"--socket-path={sockets}/usr", "-o",
                           "source=/usr,cache=always,sandbox=chroot,log_level=err")
        wait_until((sockets / "usr").exists, "virtiofsd listens")
        with socket.create_server(str(sockets / "shell"), family=socket.AF_UNIX) as listener:
            self.start_process(
                *self.qemu_command, *shlex.split(network_arguments),
                "-smp", str(self.cpu_count), "-m", str(self.memory_mib),
                "-serial", f"unix:{sockets}/shell", "-machine", "memory-backend=memory",
                "-object", f"memory-backend-memfd,id=memory,size={self.memory_mib}M,share=on",
                "-chardev", f"socket,id=usr,path={sockets}/usr",
                "-device", "vhost-user-fs-pci,chardev=usr,tag=usr")
            listener.settimeout(TIMEOUT_SECONDS)
            connection = self.processes.enter_context(listener.accept()[0])
        connection.settimeout(TIMEOUT_SECONDS)
        self.shell = self.processes.enter_context(connection.makefile("rwb"))
        assert self.shell.readline().strip() == b"ready", self.read_console()

    def cut_power(self) -> None:
        self.processes.close()

    def read_console(self) -> str:
        return self.console_path.read_text(errors="replace")

    def run(self, script: str, expected_status: int | None = 0) -> str:
        """Runs `script` with `bash -e -o pipefail`, and returns its stdout and stderr."""
        self.shell.write(base64.b64encode(script.encode()) + b"\n")
        self.shell.flush()
        status, _, encoded_output = self.shell.readline().partition(b" ")
        output = base64.b64decode(encoded_output).decode(errors="replace").strip()
        assert expected_status in (None, int(status)), (
            f"{script}\nexited with {int(status)}, expected {expected_status}:\n{output}")
        return output

    def start_job(self, script: str) -> None:
        """Runs one script in the background. The file `status` exists once it has ended."""
        self.run(f"rm -f status; (set +e; {script}; echo $? >status) &>job.log &")

    def wait_for_job(self, expected_status: int = 0) -> str:
        status = wait_until(lambda: self.run("sleep 0.5; cat status 2>/dev/null", None),
                            "the job ends", 3 * TIMEOUT_SECONDS)
        output = self.run("cat job.log")
        assert int(status) == expected_status, output
        return output


@contextlib.contextmanager
def create_device_host(directory: Path, cluster: Cluster) -> Iterator[DeviceHost]:
    host = DeviceHost(directory, cluster)
    try:
        yield host
    finally:
        host.cut_power()
        if host.console_path.exists():
            print("--- device host", host.read_console()[-4000:], sep="\n")
