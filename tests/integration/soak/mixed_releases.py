"""Commands, backups and recoveries with replicas and clients of both releases."""

import contextlib
import itertools
import random
import signal
import subprocess
import time

import nbd
import pytest

from harness.client import ModelClient, assert_contents, assert_same_data
from harness.cluster import Cluster
from harness.gateway_group import GROUP_NAME, run_gateway_group
from harness.load import repeat_in_background
from harness.releases import run_release
from harness.waiting import wait_until
from test_hypervisor_settings import attach_through_relay
from test_rolling_upgrade import restart_node


def replace_release(cluster, names):
    cluster.kill_nodes(*names)
    cluster.start_nodes(*names)


def list_state(cluster):
    state = {noun: cluster.run_json(noun, "list")
             for noun in ("volume", "snapshot", "schedule", "volume-group", "trash")}
    return {noun: [{key: value for key, value in row.items()
                    if key == "size_bytes" or not key.endswith("bytes")} for row in rows]
            for noun, rows in state.items()}


@pytest.mark.parametrize("new_replica_count", [0, 3, 7])
def test_both_releases_replay_the_same_state(scratch_directory, new_replica_count):
    with run_release("0.3.0", scratch_directory) as old:
        new = Cluster(old.directory)
        replicas = old.get_node_names("metadata")
        for name in replicas[:new_replica_count]:
            restart_node(new, name)
        for index in range(12):
            old.run("volume", "create", f"v{index}", "--size=1M",
                    f"--for-gateway=gateway-{index % 2}")
        print([old.run_json("volume", "info", f"v{index}")["shard"] for index in range(12)])
        for index in range(0, 12, 2):
            old.run("volume-group", "set", f"g{index}", f"v{index}", f"v{index + 1}")
        outcomes = {}

        def run_random_command():
            first, second = (f"v{index}" for index in random.sample(range(15), 2))
            snapshot, schedule = f"s{random.randrange(6)}", f"c{random.randrange(2)}"
            command = random.choice([
                f"schedule set {schedule} --every=1s --keep=2",
                f"schedule delete {schedule} --yes",
                f"schedule set {schedule} --keep=3", f"volume rename {first} {second}",
                f"volume rename {first} {second}", f"trash move {first}", f"trash restore {first}",
                f"snapshot create --atomic {first}@{snapshot} {second}@{snapshot}",
                f"snapshot create --all {snapshot}", f"snapshot delete --all {snapshot} --yes",
                f"volume-group set g{random.randrange(12)} {first} {second}",
                f"volume clone {first}@{snapshot} {second}", f"volume flatten {first}",
                f"snapshot rollback {first}@{snapshot} --yes",
                f"volume limit {first} --burst-seconds=5", f"volume limit {first} --iops=500",
                "maintenance start storage-1", "maintenance end storage-1"]).split()
            cluster = random.choice([old, new])
            result = cluster.run(*command, "--timeout", 15, expected_status=None)
            key = (*command[:2], "".join(c for c in result.stderr[:110] if not c.isdigit()))
            outcomes[key] = outcomes.get(key, 0) + 1

        with contextlib.ExitStack() as stack:
            for _ in range(4):
                stack.enter_context(repeat_in_background(run_random_command))
            for index in random.sample(range(7), 7):
                restart_node(new if index < new_replica_count else old, replicas[index])
                time.sleep(2)
        print(*sorted(outcomes.items()), sep="\n")
        for row in new.run_json("schedule", "list"):
            new.run("schedule", "set", row["name"], "--every=1d")
        time.sleep(5)
        expected = list_state(new)
        for cluster in (old, new):
            replace_release(cluster, replicas)
            assert list_state(new) == expected


def test_backups_across_the_upgrade(scratch_directory, tmp_path):
    with run_release("0.3.0", scratch_directory) as old:
        new = Cluster(old.directory)
        old.run("volume", "create", "vm", "--size=4M")
        guest = ModelClient(attach_through_relay(old, "vm"))
        guest.fill()
        counter, base_options = itertools.count(), []

        def check_transfers(writer, reader):
            name = f"b{next(counter)}"
            guest.modify(20)
            writer.run("snapshot", "create", f"vm@{name}")
            writer.run("backup", "create", f"vm@{name}", tmp_path / name, *base_options)
            base_options[:] = ["--base", tmp_path / name]
            reader.run("backup", "restore", tmp_path / name, "restored")
            writer.run("volume", "export", "restored", tmp_path / f"{name}.raw")
            assert_same_data((tmp_path / f"{name}.raw").read_bytes(), guest.contents)
            reader.run("volume", "import", tmp_path / f"{name}.raw", "imported")
            assert_contents(writer.attach("imported"), guest.contents)
            writer.run("volume", "detach", "imported", "--force")
            writer.run("volume", "delete", "imported", "restored", "--yes")
            writer.run("metadata", "backup", tmp_path / f"{name}.metadata")
            reader.run("metadata", "verify-backup", tmp_path / f"{name}.metadata")
            for command in ("status", "check --deep", "volume usage vm", "volume usage --total",
                            "node list", "metadata groups", "metadata list"):
                result = writer.run(*command.split(), expected_status=None)
                if result.returncode or result.stderr:
                    print(name, command, result.stdout, result.stderr)

        for role in (None, "metadata", "gateway", "worker", "storage"):
            if role:
                replace_release(new, old.get_node_names(role))
            check_transfers(old, new)
            check_transfers(new, old)
        new.wait_until_consistent()
        new.run("cluster", "finalize-upgrade", "--yes")
        check_transfers(new, new)


@pytest.mark.parametrize("is_finalized", [False, True])
def test_restore_of_an_old_metadata_backup(scratch_directory, tmp_path, is_finalized):
    with run_release("0.3.0", scratch_directory) as old:
        new = Cluster(old.directory)
        guest = ModelClient(old.create_attached_volume("vm", "4M"))
        guest.fill()
        old.run("snapshot", "create", "vm@base")
        old.run("volume", "clone", "vm@base", "clone")
        old.run("metadata", "backup", tmp_path / "backup")
        new.kill_nodes(*old.get_node_names())
        new.start_all()
        if is_finalized:
            new.run("cluster", "finalize-upgrade", "--yes")
        new.run("volume", "create", "later", "--size=1M")
        print(new.run("metadata", "restore", tmp_path / "backup", "--yes"))
        print(new.run("status").stdout)
        for name in ("vm", "clone"):
            volume = ModelClient(new.attach(name), guest.contents)
            volume.modify(20)
            volume.verify()
        new.run("metadata", "resume-reclamation", "--yes")
        new.kill_nodes(*old.get_node_names())
        new.start_all()
        volume.verify()
        new.run("volume", "create", "later", "--size=1M")


@pytest.mark.parametrize("roles", [("gateway", "metadata"), ("metadata", "gateway")])
def test_group_guests_through_upgrade_and_finalization(scratch_directory, roles):
    with run_release("0.3.0", scratch_directory) as old, run_gateway_group(old):
        new = Cluster(old.directory)
        guests = {}
        for cluster, options in itertools.product((old, new), ((), ("--shared",))):
            name = f"vm{len(guests)}"
            old.run("volume", "create", name, "--size=2M")
            guests[name] = ModelClient(
                attach_through_relay(cluster, name, "--gateway", GROUP_NAME, *options))

        def modify_guest(name):
            try:
                guests[name].modify(1)
            except Exception as error:
                raise RuntimeError(f"{name} failed at {time.ctime()}") from error
            time.sleep(0.02)

        with contextlib.ExitStack() as stack:
            for name in guests:
                stack.enter_context(repeat_in_background(lambda name=name: modify_guest(name)))
            for role in roles:
                for node in old.get_node_names(role):
                    print(time.ctime(), node)
                    restart_node(new, node)
                    for gateway in old.get_node_names("gateway"):
                        new.run("volume", "move", *guests, "--gateway", gateway)
            replace_release(new, old.get_node_names("storage") + old.get_node_names("worker"))
            new.run("node", "wait", *old.get_node_names())
            counter = itertools.count()

            def attach_two_clients():
                name = f"fresh{next(counter)}"
                first = ModelClient(new.create_attached_volume(name, "1M"))
                first.write_at(0, 4096)
                assert_contents(new.attach(name), first.contents)
                first.write_at(0, 4096)

            with repeat_in_background(attach_two_clients):
                new.run("cluster", "finalize-upgrade", "--yes")
                time.sleep(1)
            for gateway in old.get_node_names("gateway"):
                restart_node(new, gateway)
        for name, guest in guests.items():
            guest.verify()
            assert_contents(new.attach(name, "--force"), guest.contents)


@pytest.mark.parametrize("new_indexes", [(0,), (0, 2, 4), (1, 3, 5, 6), (0, 1, 2, 3, 4, 5)])
def test_add_shards_with_mixed_replicas(scratch_directory, new_indexes):
    with run_release("0.3.0", scratch_directory) as old:
        new = Cluster(old.directory)
        for index in new_indexes:
            restart_node(new, f"metadata-{index}")
        try:
            new.run("metadata", "add-shards", "--total=6", "--wait", "--timeout", 30)
            for index in range(6):
                new.run("volume", "create", f"v{index}", "--size=1M", "--timeout", 20)
            new.run("snapshot", "create", "--all", "s", "--timeout", 20)
        finally:
            print(new.run("metadata", "groups", "--timeout", 10, expected_status=None).stdout)
            print(new.get_status()["health"])


@pytest.mark.parametrize("seed", range(8))
def test_faults_with_mixed_nodes(scratch_directory, seed):
    generator = random.Random(seed)
    with run_release("0.3.0", scratch_directory) as old:
        new = Cluster(old.directory)
        names, replicas = old.get_node_names(), old.get_node_names("metadata")
        guests = []
        for index in range(2):
            old.run("volume", "create", f"v{index}", "--size=8M", f"--for-gateway=gateway-{index}")
            guests.append(ModelClient(attach_through_relay((old, new)[index], f"v{index}")))
            guests[-1].fill()

        def modify_guests():
            for guest in guests:
                guest.modify(3)
                offset = guest.random.randrange(1024) * 4096
                assert_same_data(guest.client.read(offset, 65536),
                                 guest.contents[offset:offset + 65536])

        with repeat_in_background(modify_guests):
            for step in range(5):
                stopped = names if step % 3 == 0 else (
                    generator.sample(replicas, 3) + [f"gateway-{step % 2}"]
                    + generator.sample(old.get_node_names("storage"), 3))
                old.kill_nodes(*stopped)
                if stopped != names:
                    new.run("snapshot", "create", "--all", f"s{step}", "--timeout", 40)
                if step == 2:
                    for name in (stopped[0], stopped[-1]):
                        (old.directory / name / "disk").unlink()
                releases = {name: generator.choice([old, new]) for name in stopped}
                print(time.ctime(), step, [(name, releases[name] is new) for name in stopped])
                for name in stopped:
                    releases[name].start_nodes(name)
                new.run("node", "wait", *names, "--timeout", 60)
        print(new.run("status").stdout)
        new.restart_gateways()
        for guest in guests:
            guest.verify()
        new.wait_until_consistent()


def test_transfers_that_span_the_upgrade(scratch_directory, tmp_path):
    with run_release("0.3.0", scratch_directory) as old, contextlib.ExitStack() as stack:
        new = Cluster(old.directory)
        contents = random.randbytes(96 << 20)
        (tmp_path / "image").write_bytes(contents)
        old.run("volume", "import", tmp_path / "image", "vm")
        old.run("snapshot", "create", "vm@base")
        processes = {}
        for index, cluster in enumerate((old, new)):
            for command in (f"volume import {tmp_path}/image copy{index}",
                            f"volume export vm {tmp_path}/export{index}",
                            f"backup create vm@base {tmp_path}/backup{index}"):
                process = subprocess.Popen(
                    [cluster.binary, "--config", old.directory / "client.toml", *command.split()],
                    stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
                stack.callback(process.kill)
                time.sleep(0.25)
                process.send_signal(signal.SIGSTOP)
                print(command, process.poll())
                processes[command] = process
        print(new.run("volume", "list").stdout, new.run("snapshot", "list").stdout)
        new.kill_nodes(*old.get_node_names())
        new.start_all()
        new.run("cluster", "finalize-upgrade", "--yes")
        for command, process in processes.items():
            process.send_signal(signal.SIGCONT)
            print(command, process.communicate(timeout=60), process.returncode)
            target = command.split()[-1]
            if process.returncode == 0:
                if "backup create" in command:
                    new.run("backup", "verify", target)
                elif "volume export" in command:
                    assert_same_data((tmp_path / target).read_bytes(), contents)
                else:
                    assert_contents(new.attach(target), contents)
        print(new.run("volume", "list").stdout, new.run("snapshot", "list").stdout)
        print(list(tmp_path.iterdir()))


def test_old_nodes_resume_after_a_recovery(scratch_directory):
    with run_release("0.3.0", scratch_directory) as old:
        new = Cluster(old.directory)
        paused = [f"metadata-{index}" for index in range(4)] + [
            "gateway-0", "worker-0", "storage-13"]
        replace_release(new, [name for name in old.get_node_names() if name not in paused])
        stale = ModelClient(old.create_attached_volume("vm", "2M", "--gateway=gateway-0"))
        stale.fill()
        new.run("node", "wait", *old.get_node_names())
        old.pause_nodes(*paused)
        try:
            print(new.run("metadata", "force-quorum", "--yes", "--timeout", 90).stdout)
            guest = ModelClient(new.attach("vm", "--gateway=gateway-1"), stale.contents)
            guest.fill()
        finally:
            old.resume_nodes(*paused)
        with contextlib.suppress(nbd.Error):
            assert not stale.client.poll_reply(stale.client.begin_write(0, b"x" * 4096), 15)
        print(new.run("status").stdout, new.get_stopped_node_names())
        guest.modify(20)
        guest.verify()
        new.kill_nodes(*(set(paused) - set(new.get_stopped_node_names())))
        new.start_nodes(*paused)
        new.run("metadata", "resume-reclamation", "--yes")
        wait_until(lambda: new.get_status()["health"] == "ok", "health is ok")
        new.restart_gateways()
        guest.verify()
