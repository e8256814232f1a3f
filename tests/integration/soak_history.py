"""Runs the recorded load under random faults. Usage: soak_history.py SEED SECONDS [MODE...]

Modes: group, disks (disk faults), mixed (nodes switch between release 0.3.0 and this one),
full (another volume repeatedly fills the cluster), calm (no faults), rewrite (storage nodes fail
during late commits), relay (clients use relays, and faults last up to 14 s), shared (every
attachment is shared), pinned (no moves, and with rewrite no other fault).
"""
import collections
import contextlib
import random
import shutil
import sys
import threading
import time

from conftest import create_directory, run_cluster
from harness import request_recorder
from harness.cluster import BINARY, MIB
from harness.firewall import drop_packets
from harness.gateway_group import run_gateway_group
from harness.load import run_tool
from harness.releases import run_release
from harness.request_history import CELLS, WINDOW_CELL_COUNT, find_violations
from harness.request_recorder import VolumeLoad, connect_client, record_load
from harness.scenarios import try_write
from known_issues.test_guest_failover import make_relay_uri
from promises import faults


def cut_links(cluster, names):
    return drop_packets(cluster, names, random.sample(faults.get_other_names(cluster, names), 8))


def delay_commits(cluster, generator):
    """Storage nodes fail while commits wait for a quorum, so the gateways rewrite them."""
    storage_names = generator.sample(cluster.get_node_names("storage"), generator.randint(1, 3))
    fault = generator.choice([faults.kill_nodes, faults.pause_nodes])
    print(f"{time.monotonic():.2f} delay_commits", fault.__name__, storage_names, flush=True)
    with contextlib.ExitStack() as stack:
        for index in range(generator.randint(1, 3)):
            names = generator.sample(cluster.get_node_names("metadata"), 4)
            with faults.pause_nodes(cluster, names):
                if index == 0:
                    stack.enter_context(fault(cluster, storage_names))
                time.sleep(1.2)
            time.sleep(generator.choice([0, 0.05, 1, 1.3]))
        time.sleep(generator.uniform(0, 2))
    time.sleep(1.5)


def route_through_relays():
    def attach_through_relay(load, action, method="POST", **parameters):
        response = change_volume(load, action, method, **parameters)
        if action == "attach":
            response["uri"] = make_relay_uri(
                run_tool(BINARY, "relay", "add", "--format=qemu", input=response["uri"]))
        return response

    change_volume, VolumeLoad.change_volume = VolumeLoad.change_volume, attach_through_relay
    request_recorder.RECONNECTION_PROBABILITY = 0


def inject_fault(cluster, generator, modes):
    if "rewrite" in modes and ("pinned" in modes or generator.random() < 0.8):
        delay_commits(cluster, generator)
        return
    role = generator.choice(["gateway", "gateway", "storage", "metadata", "metadata", "worker"])
    count = generator.randint(1, 3) if role in ("storage", "metadata") else 1
    names = generator.sample(cluster.get_node_names(role), count)
    if role == "metadata" and generator.random() < 0.6:
        names = faults.get_leader_names(cluster)[:3]
    has_disk_faults = "disks" in modes and role == "storage"
    fault = generator.choice(faults.DISK_FAULTS if has_disk_faults
                             else [*faults.AVAILABLE_TRANSIENT_FAULTS, cut_links])
    if "mixed" in modes and generator.random() < 0.5:
        cluster.binary, fault = BINARY, faults.terminate_nodes
    seconds = generator.choice([0.1, 0.3, 1, 1, 3, 6] + [12, 14] * ("relay" in modes))
    if role == "metadata" and "relay" in modes and generator.random() < 0.5:
        names = generator.sample(cluster.get_node_names(role), 4)
    print(f"{time.monotonic():.2f}", fault.__name__, names, seconds, flush=True)
    with fault(cluster, names):
        time.sleep(seconds)
    if has_disk_faults:
        cluster.wait_until_consistent()
        cluster.wait_until_healthy()
    time.sleep(generator.uniform(0, 1.5))


def fill_repeatedly(cluster, deadline):
    while time.monotonic() < deadline:
        uri, offset = cluster.create_attached_volume("filler", "8G"), 0
        client, outcome = connect_client(uri), "ok"
        while outcome != "ENOSPC" and time.monotonic() < deadline:
            outcome, offset = try_write(client, 120, offset, MIB), offset + MIB
            client = client if outcome in ("ok", "ENOSPC") else connect_client(uri)
        print("RESULT filled", offset // MIB, outcome, flush=True)
        time.sleep(15)
        if time.monotonic() > deadline:
            return
        cluster.run("volume", "detach", "filler", "--force")
        cluster.run("volume", "delete", "filler", "--yes")


def main():  # noqa: C901
    generator, modes = random.Random(sys.argv[1]), sys.argv[3:]
    if "relay" in modes:
        route_through_relays()
    if "shared" in modes:
        request_recorder.SHARED_PROBABILITY = 1
    disk_size = "48M" if "full" in modes else "128M"
    with contextlib.ExitStack() as stack:
        if "mixed" in modes:
            cluster = stack.enter_context(
                run_release("0.3.0", stack.enter_context(create_directory())))
        else:
            cluster = stack.enter_context(run_cluster(gateways=3, disk_size=disk_size))
        if "group" in modes:
            stack.enter_context(run_gateway_group(cluster))
        gateways = cluster.get_node_names("gateway") if "group" in modes else []
        gateways *= "pinned" not in modes
        deadline = time.monotonic() + int(sys.argv[2])
        old_binary = cluster.binary
        with record_load(cluster, 4, gateways) as history:
            if "full" in modes:
                threading.Thread(target=fill_repeatedly, args=(cluster, deadline)).start()
            while time.monotonic() < deadline:
                cluster.binary = old_binary
                time.sleep(1) if "calm" in modes else inject_fault(cluster, generator, modes)
            if "mixed" in modes:
                cluster.binary = BINARY
                for name in cluster.get_node_names():
                    with faults.terminate_nodes(cluster, [name]):
                        pass
                    time.sleep(0.5)
                cluster.wait_until_healthy()
                cluster.run("cluster", "finalize-upgrade", "--yes")
                time.sleep(10)
        requests = [request for timeline in history.timelines for request in timeline.requests]
        for request in requests:  # It may have been applied in part, as a lost one.
            is_aligned = not (CELLS[request.cells[0]].start | CELLS[request.cells[-1]].stop) % 4096
            if "full" in modes and request.outcome == "ENOSPC" and (
                    request.kind == "write" or not is_aligned
                    or request.cells[0] % WINDOW_CELL_COUNT == 0):
                request.outcome = "lost"
        violations = find_violations(history)
        print("RESULT", dict(collections.Counter((r.kind, r.outcome) for r in requests)),
              "timelines", len(history.timelines), "keys", len(history.responses), "latency",
              max(r.end_time - r.start_time for r in requests), "violations", len(violations))
        print("RESULT shared", {timeline.name: timeline.has_shared_attachment
                                for timeline in history.timelines
                                if any(text.endswith(f" {timeline.name}") for text in violations)})
        if violations:
            print("RESULT clock offset", time.time() - time.monotonic())
            shutil.copytree(cluster.directory / "logs", f"{cluster.directory}-logs")
        for violation in violations[:200]:
            print("RESULT", violation)
        print("RESULT stopped", cluster.get_stopped_node_names(), "rewritten_blocks",
              cluster.get_counter("rewritten_blocks"))


if __name__ == "__main__":
    main()
