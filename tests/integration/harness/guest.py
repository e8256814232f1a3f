"""A Linux guest under QEMU's software emulation, which commits SQLite transactions on ext4."""

import json
import re
import shlex
import shutil
import sqlite3
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness.waiting import TIMEOUT_SECONDS, Value, wait_until

# Not a multiple of 256 KiB. With such a multiple, QEMU 7.2 clears the dirty bitmap without
# resetting the TLB of TCG, and a live migration loses writes to the guest's memory.
# See journal/virtual-machine-features.md.
MEMORY_SIZE_KIB = 192 * 1024 - 8

KERNEL_ARGUMENTS = "console=ttyS0 quiet panic=-1 no_timer_check"

MODULES = ["virtio_ring", "virtio", "virtio_pci_legacy_dev", "virtio_pci_modern_dev", "virtio_pci",
           "virtio_blk", "failover", "net_failover", "virtio_net", "nbd"]

INITRAMFS_SCRIPT = f"""#!/busybox sh
for module in {" ".join(MODULES)}; do /busybox insmod /$module.ko; done
/busybox mkdir -p /dev /root
/busybox mount -t devtmpfs devtmpfs /dev
/busybox mount -t ext4 -o errors=panic /dev/vda /root
/busybox mount --bind /dev /root/dev
exec /busybox chroot /root /workload
"""

# Any failure ends the init process, and so the guest.
WORKLOAD_SCRIPT = """
query() { /usr/bin/sqlite3 -bail /data/test.db "$@"; }
query 'CREATE TABLE IF NOT EXISTS records(id INTEGER PRIMARY KEY, value BLOB UNIQUE)'
[ "$(query 'PRAGMA integrity_check')" = ok ]
id=$(query 'SELECT count(*) FROM records')
echo "recovered $id;"
{
  echo 'PRAGMA synchronous = EXTRA;'
  while id=$((id + 1)); do
    echo "INSERT INTO records VALUES($id, randomblob(1000));"
    echo "SELECT 'committed $id;';"
  done
} | query
"""

# Puts /data on the guest kernel's NBD client, with the command of docs/nbd.md. QEMU's user network
# maps 10.0.2.2 to 127.0.0.1 of the host.
KERNEL_CLIENT_SCRIPT = """
/busybox ifconfig eth0 10.0.2.15
/usr/bin/qemu-nbd --connect=/dev/nbd0 --socket=/nbd.socket --discard=unmap --image-opts \\
  driver=nbd,server.type=inet,server.host=10.0.2.2,server.port={port},export={export},\\
reconnect-delay=86400
/busybox mount -t ext4 -o errors=panic /dev/nbd0 /mnt
/busybox mount --bind /mnt/data /data
"""

# Grows the mounted file system when its disk has grown.
ONLINE_RESIZE_SCRIPT = """
/busybox mount -t proc proc /proc
for size in 2147483648 3221225472; do
  until [ "$(/busybox blockdev --getsize64 /dev/vda)" = $size ]; do /busybox sleep 1; done
  /usr/sbin/resize2fs /dev/vda >/dev/null
  echo "block_count $(/busybox stat -f -c %b /);"
done &
"""

NETWORK_ARGUMENTS = "-netdev user,id=network -device virtio-net-pci,netdev=network,romfile="


def run_tool(*arguments: object, **options: object) -> bytes:
    result = subprocess.run(list(map(str, arguments)), capture_output=True,
                            timeout=TIMEOUT_SECONDS, **options)
    assert result.returncode == 0, f"{arguments}: {result.stdout!r} {result.stderr!r}"
    return result.stdout


def find_kernel() -> Path:
    return max(Path("/boot").glob("vmlinuz-*-cloud-amd64"))


def create_root_directory(directory: Path, script_name: str, script: str) -> None:
    directory.mkdir()
    shutil.copy("/bin/busybox", directory)
    (directory / script_name).write_text(script)
    (directory / script_name).chmod(0o755)


def build_initramfs(path: Path) -> None:
    root = path.with_suffix(".root")
    create_root_directory(root, "init", INITRAMFS_SCRIPT)
    drivers = Path("/lib/modules", find_kernel().name.removeprefix("vmlinuz-"))
    for module in MODULES:
        shutil.copy(next(drivers.rglob(f"{module}.ko")), root)
    names = "\n".join(entry.name for entry in root.iterdir()).encode()
    path.write_bytes(run_tool("/bin/busybox", "cpio", "-o", "-H", "newc", input=names, cwd=root))


def build_disk_image(path: Path, setup_script: str = "") -> None:
    """The guest runs `setup_script` before the workload."""
    root = path.with_suffix(".root")
    script = "#!/busybox sh\nset -e\n" + setup_script + WORKLOAD_SCRIPT
    create_root_directory(root, "workload", script)
    for program in re.findall(r"/usr/s?bin/\S+", script):
        libraries = re.findall(r"/\S+", run_tool("ldd", program).decode())
        run_tool("cp", "--parents", "--dereference", program, *libraries, root)
    for name in ("data", "dev", "mnt", "proc"):
        (root / name).mkdir()
    run_tool("/sbin/mke2fs", "-t", "ext4", "-b", 4096, "-d", root, path, "1G")


def check_disk_image(path: Path, committed_count: int) -> None:
    """Recovers the file system and the database as after a power loss, and checks both."""
    run_tool("/sbin/e2fsck", "-p", "-E", "journal_only", path)
    run_tool("/sbin/e2fsck", "-f", "-n", path)
    directory = path.with_suffix(".files")
    directory.mkdir()
    run_tool("/sbin/debugfs", "-R", f"rdump /data {directory}", path)
    database = sqlite3.connect(directory / "data/test.db")
    assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    row_count, last_id = database.execute("SELECT count(*), max(id) FROM records").fetchone()
    database.close()
    assert row_count == last_id >= committed_count


class Guest:
    """A QEMU process, which is killed at the end of a `with` statement."""

    def __init__(self, console_path: Path, initramfs: Path, disk_arguments: str,
                 *extra_arguments: str) -> None:
        self.console_path = console_path
        console_path.touch()
        self.process = subprocess.Popen(
            ["qemu-system-x86_64", "-accel", "tcg", "-m", f"{MEMORY_SIZE_KIB}K", "-nodefaults",
             "-no-reboot", "-display", "none", "-qmp", "stdio", "-serial", f"file:{console_path}",
             "-kernel", find_kernel(), "-initrd", initramfs, "-append", KERNEL_ARGUMENTS,
             *shlex.split(disk_arguments), *extra_arguments],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.run_monitor_command("qmp_capabilities")

    def __enter__(self) -> "Guest":
        return self

    def __exit__(self, *_exception: object) -> None:
        self.process.kill()
        self.process.communicate()

    def is_alive(self) -> bool:
        return self.process.poll() is None

    def read_console(self) -> str:
        return self.console_path.read_text(errors="replace")

    def describe_state(self) -> str:
        """In a virtqueue, `inuse` counts the requests that wait for the disk."""
        sections = [f"{self.console_path.name} ends with:", self.read_console()[-4000:]]
        if self.is_alive():
            commands = ["info status", "info blockstats", "info registers"]
            commands += [f"info virtio-queue-status {device['path']} 0"
                         for device in self.run_monitor_command("x-query-virtio")]
            sections += [
                self.run_monitor_command("human-monitor-command", **{"command-line": command})
                for command in commands]
        return "\n".join(sections)

    def wait_until(self, condition: Callable[[], Value], description: str) -> Value:
        """Adds the guest's state to the error of a timeout or of `condition`."""
        try:
            return wait_until(condition, description)
        except AssertionError as error:
            error.add_note(self.describe_state())
            raise

    def get_count(self, event: str) -> int:
        """Returns the last transaction that the console has reported with `event`, or 0."""
        console = self.read_console()
        assert self.is_alive() and "error" not in console, console[-4000:]
        return max(map(int, re.findall(rf"{event} (\d+);", console)), default=0)

    def wait_for_commits(self) -> int:
        """Returns the last committed transaction after further progress."""
        first_count = self.wait_until(lambda: self.get_count("committed"), "the guest commits")
        self.wait_until(lambda: self.get_count("committed") >= first_count + 20,
                        "the guest continues")
        return self.get_count("committed")

    def run_monitor_command(self, command: str, **arguments: object) -> Any:
        """Returns the result of a QMP command."""
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.process.stdin,
              flush=True)
        for reply in map(json.loads, self.process.stdout):
            assert "error" not in reply, f"{command}: {reply}"
            if "return" in reply:
                return reply["return"]
        raise AssertionError(f"QEMU exited during {command}")

    def start_migration(self, socket_path: Path, bytes_per_second: int = 1 << 30) -> None:
        """Returns when memory is being copied."""
        wait_until(socket_path.exists, "the destination listens")
        self.set_migration_bandwidth(bytes_per_second)
        self.run_monitor_command("migrate", uri=f"unix:{socket_path}")
        self.wait_for_migration_status("active", "completed")

    def set_migration_bandwidth(self, bytes_per_second: int) -> None:
        self.run_monitor_command("migrate-set-parameters", **{"max-bandwidth": bytes_per_second})

    def wait_for_migration_status(self, *statuses: str) -> None:
        self.wait_until(lambda: self.run_monitor_command("query-migrate")["status"] in statuses,
                        f"the migration's status is in {statuses}")
