"""The same guest as a libvirt domain, under a private daemon of an unprivileged user."""

import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.guest import KERNEL_ARGUMENTS, MEMORY_SIZE_KIB, Guest, find_kernel, run_tool
from harness.waiting import wait_until

# As root, the daemon would be the host's. This is the user under which that one runs QEMU.
DAEMON_USER = "libvirt-qemu" if os.geteuid() == 0 else None


@contextlib.contextmanager
def run_libvirt_daemon(directory: Path) -> Iterator[str]:
    """Yields its connection URI."""
    if DAEMON_USER:
        shutil.chown(directory, DAEMON_USER)
    (directory / ".config/libvirt").mkdir(parents=True)
    (directory / ".config/libvirt").chmod(0o777)
    (directory / ".config/libvirt/qemu.conf").write_text('stdio_handler = "file"\n')
    # libvirt refuses a migration between daemons with one UUID.
    (directory / ".config/libvirt/libvirtd.conf").write_text(f'host_uuid = "{uuid.uuid4()}"\n')
    environment = {"PATH": os.environ["PATH"], "HOME": directory, "XDG_RUNTIME_DIR": directory}
    socket_path = directory / "libvirt/libvirt-sock"
    with subprocess.Popen(["/usr/sbin/libvirtd"], env=environment, cwd=directory, user=DAEMON_USER,
                          group=DAEMON_USER) as daemon:
        try:
            wait_until(socket_path.exists, "libvirtd listens")
            yield f"qemu+unix:///session?socket={socket_path}"
        finally:
            daemon.terminate()


class LibvirtGuest(Guest):
    """The domain `guest`. It is destroyed when `stack` closes."""

    def __init__(self, stack: contextlib.ExitStack, initramfs: Path, disk_elements: str) -> None:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.uri = stack.enter_context(run_libvirt_daemon(directory))
        self.console_path = directory / "console.log"
        (directory / "domain.xml").write_text(f"""<domain type='qemu'>
            <name>guest</name><memory>{MEMORY_SIZE_KIB}</memory><on_reboot>destroy</on_reboot>
            <os><type arch='x86_64'>hvm</type><cmdline>{KERNEL_ARGUMENTS}</cmdline>
              <kernel>{find_kernel()}</kernel><initrd>{shutil.copy(initramfs, directory)}</initrd>
            </os>
            <features><acpi/></features>
            <devices>
              {disk_elements}<serial type='file'><source path='{self.console_path}'/></serial>
            </devices></domain>""")
        self.run_virsh("define", "--validate", directory / "domain.xml")
        self.run_virsh("start", "guest")
        stack.callback(lambda: self.is_alive() and self.run_virsh("destroy", "guest"))

    def run_virsh(self, *arguments: object) -> str:
        return run_tool("virsh", "--connect", self.uri, *arguments).decode().strip()

    def is_alive(self) -> bool:
        return self.run_virsh("list", "--name") == "guest"

    def is_paused(self) -> bool:
        return self.run_virsh("domstate", "guest") == "paused"

    def run_monitor_command(self, command: str, **arguments: object) -> Any:
        request = json.dumps({"execute": command, "arguments": arguments})
        return json.loads(self.run_virsh("qemu-monitor-command", "guest", request))["return"]
