"""The hosts of the services that map volumes. They are QEMU guests, which have the kernel's NBD
client on any test machine. So an instance is emulated twice."""

import shutil
import uuid
from pathlib import Path

from configuration import format_templates
from harness.cluster import Cluster
from harness.device_host import DeviceHost
from harness.guest import MEMORY_SIZE_KIB
from harness.load import run_tool

FLAVOR_MEMORY_MIB = 192
# These make the emulation faster.
KERNEL_ARGUMENTS = "mitigations=off no5lvl nopku init_on_alloc=0 norandmaps tsc=reliable"
LIBVIRT_PORT = 16509
MIGRATION_PORTS = range(49152, 49156)

# The services run as root. rootwrap still applies its filters.
SUDO_SCRIPT = '#!/usr/bin/bash\nexec "$@"\n'

# A flavor cannot have the memory size with which QEMU 7.2 migrates correctly under TCG.
QEMU_SCRIPT = f"""#!/usr/bin/bash
arguments=()
for argument; do
  [[ $argument == {FLAVOR_MEMORY_MIB} && ${{arguments[-1]}} == -m ]] && argument={MEMORY_SIZE_KIB}k
  arguments+=("${{argument/:{FLAVOR_MEMORY_MIB << 20}/:{MEMORY_SIZE_KIB << 10}}}")
done
exec /shared/bin/qemu-system-x86_64 "${{arguments[@]}}"
"""

QEMU_CONFIGURATION = f"""
user = "root"
group = "root"
security_driver = "none"
cgroup_controllers = []
namespaces = []
stdio_handler = "file"
migration_port_min = {MIGRATION_PORTS[0]}
migration_port_max = {MIGRATION_PORTS[-1]}
"""


class ServiceHost(DeviceHost):
    """Has Caldera's two packages, and no credentials of the cluster."""

    def __init__(self, directory: Path, cluster: Cluster, name: str, service: str,
                 **values: object) -> None:
        directory.mkdir()
        super().__init__(directory, cluster)
        self.name = name
        self.cpu_count = 1
        self.memory_mib = 2048
        self.kernel_arguments = KERNEL_ARGUMENTS
        self.root_disk_size = "8G"
        shutil.rmtree(self.root / "root/credentials")
        (package,) = directory.glob("python3-caldera-openstack_*.deb")
        run_tool("dpkg-deb", "--extract", package, self.root)
        run_tool("python3", "-m", "compileall", "-q", self.root / "usr/lib/python3")
        self.copy_directory(Path("/etc", service), f"/etc/{service}")
        self.write_file(f"/etc/{service}/{service}.conf", format_templates(
            "common", service, service=service, state_directory=f"/var/lib/{service}", **values))
        self.write_file("/etc/hosts", f"127.0.0.1 localhost {name}\n")
        self.write_file("/usr/bin/sudo", SUDO_SCRIPT)
        (self.root / "var/lib" / service).mkdir()

    def start_process(self, *arguments: str) -> None:
        super().start_process("setsid", *arguments)  # As for any other service.

    def write_file(self, guest_path: str, text: str) -> None:
        path = self.root / guest_path.lstrip("/")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
        path.chmod(0o755 if text.startswith("#!") else 0o644)

    def start_services(self, *commands: str) -> None:
        """Boots the host. The output of the services goes to its console."""
        self.start()
        self.run(f"hostname {self.name}; ln -sfT /usr/sbin /sbin; ln -sfT /run /var/run")
        self.run("mkdir -p /dev/disk/by-id")  # os-brick needs it, and there is no udev.
        for command in commands:
            self.run(f"LANG=C.UTF-8 HOME=/root setsid {command} &>/dev/ttyS0 &")


class StorageHost(ServiceHost):
    def __init__(self, directory: Path, cluster: Cluster, files: dict[str, str],
                 **values: object) -> None:
        super().__init__(directory, cluster, "storage", "cinder", **values)
        for path, text in files.items():
            self.write_file(path, text)
        (self.root / "var/lib/cinder/backups").mkdir()

    def boot(self) -> None:
        self.start_services("cinder-volume", "cinder-backup")


class ComputeHost(ServiceHost):
    def __init__(self, directory: Path, cluster: Cluster, index: int) -> None:
        address = f"127.0.0.{10 + index}"
        super().__init__(directory, cluster, f"compute-{index}", "nova", address=address)
        self.forwarded_addresses = [(address, port) for port in (LIBVIRT_PORT, *MIGRATION_PORTS)]
        (self.root / "etc/nova/nova-compute.conf").unlink()
        for name in ("passwd", "group"):  # libvirtd looks up its default users.
            shutil.copy(f"/etc/{name}", self.root / "etc")
        self.write_file("/usr/bin/qemu-system-x86_64", QEMU_SCRIPT)
        self.write_file("/etc/libvirt/qemu.conf", QEMU_CONFIGURATION)
        self.write_file("/etc/libvirt/libvirtd.conf",
                        f'host_uuid = "{uuid.uuid4()}"\nlisten_tls = 0\nlisten_tcp = 1\n'
                        'auth_tcp = "none"\nauth_unix_rw = "none"\nauth_unix_ro = "none"\n')

    def boot(self) -> None:
        self.start_services("libvirtd --listen", "nova-compute")
