"""Migrates QEMU and libvirt guests while relays, the gateway and shard leaders are killed.

Arguments: SEED MIGRATION_COUNT [GUEST_COUNT]. Each guest reads every block back before it rewrites
it. The script fails at the first I/O error, wrong block, pause or hang of a surviving guest.
"""

import collections
import contextlib
import itertools
import json
import os
import random
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from conftest import run_cluster
from harness.client import BLOCK_SIZE, Client
from harness.cluster import BINARY, MIB, Cluster
from harness.guest import run_tool
from harness.libvirt import run_libvirt_daemon
from harness.qemu_process import run_qemu
from harness.relay import kill_relay_processes
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import TIMEOUT_SECONDS, wait_until
from promises.faults import get_leader_names

BLOCK_COUNT = 32
EXPECTED_OUTCOMES = {"completed": "moved", "reversed": "returned"}
MEMORY_SIZE_KIB = 32 * 1024 - 8  # See harness.guest.MEMORY_SIZE_KIB.
NONZERO_MEMORY_SIZE = 16 * MIB  # Makes a slow migration last until it is interrupted.

# Step N expects the number N in block 1 + N % 32, replaces it with N + 32, and prints ".". It stops
# after printing "E" for an I/O error, or "W" for a wrong number.
BOOT_SECTOR = (bytes.fromhex(
    "31c0 8ed8 6631ff"  # ds = 0, edi = 0
    "89f8 83e01f 40 c1e003 a3887c"  # The request's sector = 8 * (1 + edi % 32)
    "be807c b280 b442 cd13 b045 7222"  # int 0x13: read; fail with 'E'
    "663b3e0080 b057 7519"  # Compare edi with [0x8000]; fail with 'W'
    "668306008020"  # [0x8000] += 32
    "b80043 cd13 b045 720a"  # int 0x13: write; fail with 'E'
    "6647 baf803 b02e ee ebc5"  # ++edi; out 0x3f8, '.'; repeat
    "baf803 ee f4 ebfd"  # Failure: out 0x3f8, al; hlt in a loop
).ljust(0x80, b"\0") + bytes.fromhex("1000 0800 0080")).ljust(510, b"\0") + b"\x55\xaa"


class Host:
    """A hypervisor with its own relay directory."""

    def __init__(self, stack: contextlib.ExitStack, cluster: Cluster, volume: str) -> None:
        self.cluster, self.volume = cluster, volume
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.environment = os.environ | {"CALDERA_RELAY_DIRECTORY": f"{self.directory}/relays"}
        self.console_path = self.directory / "console"
        self.settings = ""
        stack.callback(self.remove_relays)

    def run_relay_command(self, *arguments: str, **options: object) -> str:
        return run_tool(BINARY, "relay", *arguments, env=self.environment, **options).decode()

    def list_relays(self) -> list[dict]:
        return json.loads(self.run_relay_command("list", "--json"))

    def remove_relays(self) -> None:
        for relay in self.list_relays():
            print(Path(relay["socket"]).with_suffix(".log").read_text()[-1000:])
            self.run_relay_command("remove", relay["name"], "--force")

    def attach_volume(self) -> None:
        [attachment] = self.cluster.run_json("volume", "attach", self.volume)
        self.client = attachment.get("client")
        self.settings = self.run_relay_command("add", "--format", self.FORMAT,
                                               input=attachment["uri"].encode())

    def restart_relay(self, downtime_seconds: float, kills_store: bool) -> None:
        kill_relay_processes(self.list_relays()[0], kills_store)
        time.sleep(downtime_seconds)
        self.run_relay_command("start")

    def count_steps(self) -> int:
        console = self.console_path.read_text()
        assert not console.strip("."), f"{self.volume} printed {console.strip('.')}"
        return len(console)

    def wait_for_steps(self, step_count: int) -> None:
        min_count = self.count_steps() + step_count
        wait_until(lambda: self.count_steps() >= min_count, f"{self.volume} continues")


class QemuHost(Host):
    FORMAT = "qemu"
    KINDS = ("completed", "cancelled", "failed", "reversed", "source_resumed", "handed_over")

    def __init__(self, stack: contextlib.ExitStack, cluster: Cluster, volume: str) -> None:
        super().__init__(stack, cluster, volume)
        self.processes = stack.enter_context(contextlib.ExitStack())

    def start_guest(self, arguments: str = "") -> None:
        self.qemu = self.processes.enter_context(run_qemu(
            f"{self.settings} -m {MEMORY_SIZE_KIB}K -serial file:{self.console_path} {arguments}"))

    def stop_guest(self) -> None:
        self.processes.close()

    def migrate_guest(self, destination: "QemuHost", kind: str, generator: random.Random) -> Host:
        """Returns the host of the surviving guest."""
        destination.start_guest("-incoming defer")
        self.qemu.start_slow_migration(destination.qemu)
        time.sleep(generator.uniform(0, 0.3))
        if kind in ("cancelled", "failed"):
            if kind == "cancelled":
                self.qemu.run_command("migrate_cancel")
            else:
                destination.stop_guest()
            self.qemu.wait_for_migration(kind)
            destination.stop_guest()
            return self
        self.qemu.finish_migration(destination.qemu)
        self.qemu.wait_for_migration("completed")
        time.sleep(generator.uniform(0, 0.3))
        if kind == "source_resumed":
            self.qemu.run_command("cont")
            time.sleep(generator.uniform(0, 0.1))
            destination.stop_guest()
            return self
        if kind == "handed_over":
            self.cluster.run("volume", "handover", self.volume, "--client", destination.client)
            destination.wait_for_steps(2)
        if generator.random() < 0.5:
            self.qemu.process.terminate()  # It sends DISC, unlike after SIGKILL.
            self.qemu.process.wait(TIMEOUT_SECONDS)
        self.stop_guest()
        return destination


class LibvirtHost(Host):
    FORMAT = "libvirt"
    KINDS = ("completed", "cancelled", "failed", "reversed")

    def __init__(self, stack: contextlib.ExitStack, cluster: Cluster, volume: str) -> None:
        super().__init__(stack, cluster, volume)
        self.uri = stack.enter_context(run_libvirt_daemon(self.directory))
        self.environment["LIBVIRT_DEFAULT_URI"] = self.uri
        stack.callback(self.stop_guest)

    def run_virsh(self, *arguments: object) -> str:
        return run_tool("virsh", "--connect", self.uri, *arguments).decode().strip()

    def write_domain(self) -> Path:
        path, padding_path = self.directory / "domain.xml", self.directory / "padding"
        padding_path.write_bytes(b"\1" * NONZERO_MEMORY_SIZE)
        path.write_text(f"""<domain type='qemu'>
            <name>guest</name><uuid>{uuid.uuid5(uuid.NAMESPACE_OID, self.volume)}</uuid>
            <memory unit='MiB'>32</memory><os><type arch='x86_64'>hvm</type></os>
            <devices>
              {self.settings}<serial type='file'><source path='{self.console_path}'/></serial>
            </devices>
            <commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'>
              <arg value='-object'/><arg value='memory-backend-ram,id=ram,size={MEMORY_SIZE_KIB}K'/>
              <arg value='-machine'/><arg value='memory-backend=ram'/>
              <arg value='-m'/><arg value='{MEMORY_SIZE_KIB}K'/><!-- libvirt rounds its size. -->
              <arg value='-device'/><arg value='loader,file={padding_path},addr={4 * MIB}'/>
            </commandline></domain>""")
        return path

    def has_guest(self) -> bool:
        return self.run_virsh("list", "--name") == "guest"

    def start_guest(self) -> None:
        self.run_virsh("create", self.write_domain())

    def stop_guest(self) -> None:
        with contextlib.suppress(OSError, ValueError):
            pid_path = self.directory / "libvirt/qemu/run/guest.pid"
            os.kill(int(pid_path.read_text()), signal.SIGKILL)
        wait_until(lambda: not self.has_guest(), "the domain has stopped")

    def is_copying_memory(self) -> bool:
        return b"Memory processed" in subprocess.run(
            ["virsh", "--connect", self.uri, "domjobinfo", "guest"], capture_output=True).stdout

    def migrate_guest(self, destination: "LibvirtHost", kind: str,
                      generator: random.Random) -> Host:
        """Any migration fails if the destination's relay is down while its QEMU starts."""
        is_interrupted = kind in ("cancelled", "failed")
        self.run_virsh("migrate-setmaxdowntime", "guest", 1 if is_interrupted else 10_000)
        with subprocess.Popen(
                ["virsh", "--connect", self.uri, "migrate", "--live", "guest", destination.uri,
                 "--migrateuri", f"unix://{destination.directory}/migration",
                 "--xml", destination.write_domain(),
                 "--bandwidth", "1" if is_interrupted else "1000"],
                stdout=subprocess.DEVNULL) as migration:
            if is_interrupted:
                wait_until(lambda: migration.poll() is not None or self.is_copying_memory(),
                           "the migration starts")
                time.sleep(generator.uniform(0, 0.1))
                if kind == "cancelled":
                    subprocess.run(["virsh", "--connect", self.uri, "domjobabort", "guest"],
                                   capture_output=True)
                else:
                    self.fail_migration(destination)
            migration.wait(TIMEOUT_SECONDS)
        wait_until(lambda: self.has_guest() != destination.has_guest(), "one domain remains")
        return self if self.has_guest() else destination

    def fail_migration(self, destination: "LibvirtHost") -> None:
        """Kills the destination, unless the source may already have sent all of its memory."""
        with contextlib.suppress(OSError, ValueError):
            pid = int((self.directory / "libvirt/qemu/run/guest.pid").read_text())
            reply = subprocess.run(["virsh", "--connect", self.uri, "qemu-monitor-command", "guest",
                                    "migrate-set-parameters", '{"max-bandwidth": 1024}'],
                                   capture_output=True)
            step_count = self.count_steps()
            wait_until(lambda: self.count_steps() > step_count or not Path(f"/proc/{pid}").exists(),
                       "the source continues or exits")
            if reply.returncode == 0 and self.count_steps() > step_count:
                destination.stop_guest()


class Soak:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.seed = cluster, seed
        self.node_fault_lock = threading.Lock()

    def inject_fault(self, hosts: list[Host], generator: random.Random,
                     max_delay_seconds: float) -> str:
        fault = generator.choice(["relay", "relay", "gateway", "leader"])
        time.sleep(generator.uniform(0, max_delay_seconds))
        downtime_seconds = generator.choice([0, generator.uniform(0, 1)])
        if fault == "relay":
            # Without its descriptor store, a relay's restart pauses a libvirt domain.
            kills_store = hosts[0].FORMAT == "qemu" and generator.random() < 0.3
            for host in generator.sample(hosts, generator.randint(1, 2)):
                host.restart_relay(downtime_seconds, kills_store)
            return "relay and store" if kills_store else fault
        with self.node_fault_lock:
            names = (["gateway-0"] if fault == "gateway" else
                     wait_until(lambda: get_leader_names(self.cluster), "a leader is elected"))
            self.cluster.kill_nodes(*names)
            time.sleep(downtime_seconds)
            self.cluster.start_nodes(*names)
        return fault

    def run_guest(self, index: int, migration_count: int) -> collections.Counter:
        generator = random.Random(f"{self.seed}-{index}")
        host_type = (QemuHost, LibvirtHost)[index % 2]
        volume = f"{host_type.FORMAT}{index}"
        counts = collections.Counter()
        durations: dict[str, float] = {}  # The faults are spread over a migration of the same kind.
        with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
            hosts = [host_type(stack, self.cluster, volume) for _ in range(2)]
            host = hosts[0]
            with self.node_fault_lock:
                uri = self.create_volume(volume)
                for each_host in hosts:
                    each_host.attach_volume()
            host.start_guest()
            host.wait_for_steps(1)
            for kind in itertools.islice(itertools.cycle(host_type.KINDS), migration_count):
                source, destination = host, hosts[host is hosts[0]]
                if generator.random() < 0.5:
                    with self.node_fault_lock:
                        destination.attach_volume()
                fault = executor.submit(self.inject_fault, hosts, random.Random(generator.random()),
                                        durations.get(kind, 1) + 0.2)
                start_time = time.monotonic()
                host = source.migrate_guest(destination, kind, generator)
                outcome = "moved" if host is destination else "stayed"
                source.count_steps()
                if kind == "reversed" and host is destination:
                    host = destination.migrate_guest(source, "completed", generator)
                    outcome = "returned" if host is source else outcome
                durations[kind] = min(durations.get(kind, 10), time.monotonic() - start_time)
                if kind in EXPECTED_OUTCOMES and outcome != EXPECTED_OUTCOMES[kind]:
                    # libvirt cannot start a destination while the relay of that host is down.
                    assert (host_type, fault.result()) == (LibvirtHost, "relay"), (kind, outcome)
                counts.update([f"{host_type.FORMAT} {kind}: {outcome}", f"kill {fault.result()}"])
                host.wait_for_steps(BLOCK_COUNT + 1)
                print(volume, kind, outcome, "with a killed", fault.result(), flush=True)
            host.stop_guest()
            with self.node_fault_lock:
                self.check_volume(uri)
        return counts

    def create_volume(self, volume: str) -> str:
        uri = self.cluster.create_attached_volume(volume, MIB)
        blocks = [BOOT_SECTOR, *(struct.pack("<I", number) for number in range(BLOCK_COUNT))]
        client = Client(uri)
        client.write(0, b"".join(block.ljust(BLOCK_SIZE, b"\0") for block in blocks))
        client.handle.shutdown()
        return uri

    def check_volume(self, uri: str) -> None:
        self.cluster.run("node", "wait", "gateway-0")
        client = Client(uri)
        client.write(0, BOOT_SECTOR)  # It waits unless the last guest's ownership is released.
        numbers = sorted(struct.unpack("<I", client.read((1 + index) * BLOCK_SIZE, 4))[0]
                         for index in range(BLOCK_COUNT))
        assert numbers[0] > BLOCK_COUNT
        assert numbers == list(range(numbers[0], numbers[0] + BLOCK_COUNT))


def run_migrations(seed: int, migration_count: int, guest_count: int = 4) -> collections.Counter:
    """Returns the number of each outcome and of each fault."""
    with (run_cluster(**SMALL_CLUSTER | {"metadata_nodes": 7}) as cluster,
          ThreadPoolExecutor(guest_count) as executor):
        soak = Soak(cluster, seed)
        results = executor.map(soak.run_guest, range(guest_count),
                               itertools.repeat(migration_count // guest_count))
        return sum(results, collections.Counter())


if __name__ == "__main__":
    for name, count in sorted(run_migrations(*map(int, sys.argv[1:])).items()):
        print(count, name)
