"""A QEMU guest as the host of mapped devices, for a test machine whose kernel lacks the driver.

It has Debian's kernel, systemd, the package, this machine's /usr, and the credentials of a cluster.
"""

import base64
import contextlib
import shlex
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Cluster
from harness.guest import NETWORK_ARGUMENTS, find_kernel
from harness.systemd_guest import install_package, make_qemu_command
from harness.waiting import TIMEOUT_SECONDS, wait_until

MODULES = ["virtio_ring", "virtio", "virtio_pci_legacy_dev", "virtio_pci_modern_dev", "virtio_pci",
           "failover", "net_failover", "virtio_net", "fuse", "virtiofs", "overlay"]

# The loopback addresses of the cluster are routed to QEMU's user network. Each line on the second
# serial port is a script in Base64, and is answered with its exit status and its output.
BOOT_SCRIPT = f"""
set -e
for module in {" ".join(MODULES)}; do /busybox insmod /$module.ko; done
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

    def start_process(self, *arguments: str) -> None:
        process = self.processes.enter_context(subprocess.Popen(arguments))
        self.processes.callback(process.kill)

    def start(self) -> None:
        self.qemu_command = self.qemu_command or make_qemu_command(
            self.root, BOOT_SCRIPT, disk_size=self.root_disk_size,
            kernel_arguments=self.kernel_arguments)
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
