"""Checks a relay's resent writes of a shared attachment against an exact model.

Arguments: SEED SECONDS FAULT,... [UPGRADED_NODE_PREFIX,...]. With prefixes, the other nodes run
release 0.3.0. Faults: reset, kill, terminate, move, destage, storage, all, latekill, latemove,
pausemetadata, pausestorage, relay.
"""
import collections
import contextlib
import os
import random
import select
import socket
import socketserver
import sys
import threading
import time
from urllib.parse import urlsplit

from conftest import create_directory
from harness.client import Client
from harness.cluster import BINARY, MIB, Cluster
from harness.load import run_tool
from harness.releases import RELEASE_DIRECTORY
from harness.scenarios import SMALL_CLUSTER
from known_issues.test_guest_failover import create_group, make_relay_uri
from soak.support import log_message

OLD_BINARY = RELEASE_DIRECTORY / "0.3.0/caldera"


class Proxy(socketserver.ThreadingTCPServer):
    daemon_threads = True
    drops_replies, generation = False, 0

    def finish_request(self, request, _address):
        generation = self.generation
        with contextlib.suppress(OSError), socket.create_connection((self.host, 10809)) as gateway:
            peers, has_dropped = {request: gateway, gateway: request}, False
            for peer in peers:
                peer.setsockopt(6, socket.TCP_NODELAY, 1)
            while generation == self.generation:
                for source in select.select(list(peers), [], [], 0.02)[0]:
                    if not (data := source.recv(1 << 18)):
                        return
                    if source is gateway and (self.drops_replies or has_dropped):
                        has_dropped = True
                    else:
                        peers[source].sendall(data)

    def reset_connections(self):
        self.drops_replies = False
        self.generation += 1


@contextlib.contextmanager
def run_group(directory, upgraded_roles=None, **options):
    cluster = Cluster(directory, OLD_BINARY if upgraded_roles else BINARY)
    os.environ["CALDERA_RELAY_DIRECTORY"] = str(cluster.directory / "relays")
    try:
        cluster.start_all(**SMALL_CLUSTER | {"gateways": 2, "write_buffer": "16M"} | options)
        hosts = {name: node["host"] for name, node in cluster.get_nodes().items()}
        proxy = Proxy(("127.0.0.1", 0), None)
        proxy.host = hosts["gateway-0"]
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        create_group(cluster, "%s:%d" % proxy.server_address)
        cluster.binary = BINARY
        for name in hosts:
            if upgraded_roles and name.startswith(upgraded_roles):
                cluster.kill_nodes(name, signal_number=15)
                cluster.start_nodes(name)
                time.sleep(1.5)
        uri = cluster.attach("vm", "--force", "--shared")
        relay_uri = make_relay_uri(
            run_tool(
                os.environ.get("RELAY_BINARY", BINARY), "relay", "add", "--format=qemu", input=uri
            )
        )
        yield cluster, proxy, hosts, relay_uri, lambda name: Client(
            f"nbd://{hosts[name]}:10809{urlsplit(uri).path}"
        )
    finally:
        log_message(
            "crashes", cluster.get_crash_reports(), "stopped", cluster.get_stopped_node_names()
        )
        for path in cluster.directory.glob("relays/*.json"):
            cluster.run("relay", "remove", path.stem, "--force", expected_status=None)
        cluster.stop_all()


def main():  # noqa: C901
    random.seed(sys.argv[1])
    counts = collections.Counter()
    with create_directory() as directory, run_group(
        directory,
        tuple(sys.argv[4].split(",")) if sys.argv[4:] else None,
        storage_nodes=14,
        disk_size="64M",
        gateway_threads=2,
    ) as (cluster, proxy, hosts, relay_uri, connect_client):
        holder = "gateway-0"
        guests = [Client(relay_uri) for _ in range(2)]
        model = bytearray(16 * MIB)
        deadline = time.time() + int(sys.argv[2])
        if "FINALIZE" in os.environ:
            log_message(cluster.run(*os.environ["FINALIZE"].split()).stdout)

        def begin_modifications(ranges):
            for offset, length in ranges:
                guest, is_zero = random.choice(guests), random.random() < 0.2
                model[offset:offset + length] = data = (
                    bytes(length) if is_zero else random.randbytes(length)
                )
                pending.append(
                    (
                        guest,
                        guest.handle.aio_zero(length, offset)
                        if is_zero
                        else guest.begin_write(offset, data),
                    )
                )
                guest.poll_until(lambda: not guest.handle.aio_get_direction() & 2)

        while time.time() < deadline:
            direct, fault, ranges, pending, previous = (
                connect_client(holder),
                random.choice(sys.argv[3].split(",")),
                [],
                [],
                bytes(model),
            )
            for guest in guests:
                guest.read(0, 1)
            offset = random.randrange(4 * MIB)
            for _ in range(40):
                length = random.randint(
                    1, random.choices([600, 9000, 300000, 3 * MIB], [10, 10, 3, 0.7])[0]
                )
                if random.random() < 0.3:
                    offset += -offset % 4096
                    length += -length % 4096
                if offset + length <= 12 * MIB:
                    ranges.append((offset, length))
                    offset += length
            random.shuffle(ranges)
            proxy.drops_replies = True
            begin_modifications(ranges[:25])
            time.sleep(random.choice([0, 0.03, 0.2]))
            visible = direct.read_all()
            overwritten = []
            for offset, length in ranges[:25]:
                if (
                    visible[offset:offset + length]
                    == model[offset:offset + length]
                    != previous[offset:offset + length]
                    and random.random() < 0.7
                ):
                    start = random.randrange(offset, offset + length)
                    size = random.randint(1, min(20000, offset + length - start))
                    model[start:start + size] = data = random.randbytes(size)
                    direct.write(start, data)
                    overwritten.append(offset)
            if fault == "destage":
                cluster.run("snapshot", "create", "vm@s")
                cluster.run("snapshot", "delete", "vm@s", "--yes")
                for start in list(range(12 * MIB, 16 * MIB, 65536)) * 3:
                    model[start:start + 65536] = data = random.randbytes(65536)
                    direct.write(start, data)
            if fault == "storage":
                stopped = random.sample(cluster.get_node_names("storage"), 3)
                cluster.kill_nodes(*stopped)
            nodes = cluster.get_nodes()
            paused = [
                node["pid"]
                for node in nodes.values()
                if fault == "pause" + node["role"]
                or (fault.startswith("late") and node["role"] == "metadata")
            ]
            for pid in paused:
                os.kill(pid, 19)
            begin_modifications(ranges[25:])
            other = "gateway-1" if holder == "gateway-0" else "gateway-0"
            if fault.startswith("late"):
                time.sleep(2.2)
                stopped = random.sample([name for name in nodes if "storage" in name], 3)
                cluster.kill_nodes(*stopped)
                while paused:
                    os.kill(paused.pop(), 18)
                time.sleep(random.choice([0, 0.05, 0.5]))
            if fault in ("latekill", "kill", "terminate", "storage"):
                os.kill(nodes[holder]["pid"], 15 if fault == "terminate" else 9)
                while holder not in cluster.get_stopped_node_names():
                    time.sleep(0.05)
                cluster.start_nodes(holder)
                holder = other
            elif fault in ("latemove", "move", "destage"):
                cluster.run("volume", "move", "vm", "--gateway", other, expected_status=None)
                holder = other
            elif fault == "relay":
                for _ in range(random.randint(1, 2)):
                    cluster.run("relay", "restart")
            elif fault == "all":
                cluster.kill_nodes(*nodes)
                cluster.start_all()
            proxy.host = hosts[random.choice([holder, holder, other])]
            proxy.reset_connections()
            if paused:
                time.sleep(0.3)
                proxy.reset_connections()
                time.sleep(random.choice([0.2, 2.3]))
                for pid in paused:
                    os.kill(pid, 18)
            for guest, cookie in pending:
                guest.wait_for_reply(cookie)
            actual = guests[0].read_all()
            counts[fault] += 1
            counts["overwrites"] += len(overwritten)
            if actual != model:
                kinds = collections.Counter(
                    "twice" if start in overwritten else "LOST"
                    for start, size in ranges
                    if actual[start:start + size] != model[start:start + size]
                )
                counts["violations"] += 1
                counts.update(kinds)
                model[:] = actual
                if counts["violations"] < 3 or "LOST" in kinds:
                    log_message("VIOLATION", fault, kinds)
            if fault.startswith(("storage", "late")):
                cluster.start_nodes(*stopped)
        log_message(
            "RESULT",
            dict(counts),
            "rewritten",
            cluster.get_counter("rewritten_blocks"),
            {
                name: os.readlink(f"/proc/{node['pid']}/exe")[-14:]
                for name, node in cluster.get_nodes().items()
                if name in ("gateway-0", "gateway-1", "metadata-0")
            },
        )
    sys.exit(counts["violations"] > 0)


if __name__ == "__main__":
    main()
