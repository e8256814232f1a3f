"""Builds random version trees, discards all but one block of each volume, and expects the
deleted snapshots to be released. Argument: SEED.
"""
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from conftest import run_cluster
from harness.client import Client
from harness.cluster import MIB
from soak.support import assert_true, log_message

SIZE = MIB
shard_counts = []


def check_release():  # noqa: C901
    with run_cluster(
        storage_nodes=12, metadata_nodes=3, shards=2, gateway_threads=1, write_buffer="4M"
    ) as cluster:

        def run_command(command):
            cluster.run(*command.split())

        def build_family(prefix):
            generator = random.Random(sys.argv[1] + prefix)
            history = []
            volumes, snapshots = {prefix: bytes(SIZE)}, {}

            def record_command(command):
                history.append(command)
                run_command(command)

            def modify_volume(name, discards):
                history.append(f"{'discard' if discards else 'write'} {name}")
                client = Client(cluster.attach(name))
                if discards:
                    client.discard(4096, SIZE - 4096)
                    volumes[name] = volumes[name][:4096] + bytes(SIZE - 4096)
                else:
                    data = os.urandom(
                        SIZE if len(history) < 3 or generator.random() < 0.4 else 4096
                    )
                    history[-1] += f" {len(data)}"
                    client.write(0, data)
                    volumes[name] = data + volumes[name][len(data):]
                client.handle.shutdown()
                run_command(f"volume detach {name} --force")

            record_command(f"volume create {prefix} --size {SIZE}")
            modify_volume(prefix, False)
            for step in range(generator.choice([10, 20, 40])):
                name = generator.choice(list(volumes)[-2:])
                snapshot = generator.choice(list(snapshots)[-3:] or [None])
                action = generator.choice(
                    "write discard snap snap snap clone rollback rollback".split()
                )
                if action in ("write", "discard"):
                    modify_volume(name, action == "discard")
                elif action == "snap" or not snapshot:
                    record_command(f"snapshot create {name}@s{step}")
                    snapshots[f"{name}@s{step}"] = volumes[name]
                elif action == "clone":
                    record_command(
                        f"volume clone {snapshot} {prefix}-{step} "
                        f"--for-gateway gateway-{generator.randrange(2)}"
                    )
                    volumes[f"{prefix}-{step}"] = snapshots[snapshot]
                else:
                    record_command(f"snapshot rollback {snapshot} --yes")
                    volumes[snapshot.split("@")[0]] = snapshots[snapshot]
            for name in volumes:

                def list_dependents(*names):
                    return {
                        row["name"]: row["dependents"]
                        for row in cluster.run_json("volume", "usage", *names)
                        if row["name"].split("@")[0] == name
                    }

                before, single, after = list_dependents(), list_dependents(name), list_dependents()
                assert_true(
                    before != after or single == before,
                    f"WRONG dependents {single}, expected {before}",
                )
            shard_counts.append(
                len({cluster.run_json("volume", "info", name)["shard"] for name in volumes})
            )
            for name in volumes:
                modify_volume(name, True)
            for name, data in list(snapshots.items()):
                if any(data[4096:4200]) or generator.random() < 0.3:
                    record_command(f"snapshot delete {name} --yes")
                    del snapshots[name]
            return volumes | snapshots, history

        with ThreadPoolExecutor(6) as pool:
            families = list(pool.map(build_family, [f"f{index}" for index in range(120)]))
        print("families in two shards", shard_counts.count(2))
        start_time = time.monotonic()
        while time.monotonic() - start_time < 150:
            time.sleep(10)
            all_rows = cluster.run_json("volume", "usage")
            rows = [row for row in all_rows if row["used_bytes"] > 4096]
            log_message(
                f"{len(rows)} large rows, "
                f"raw_used_mib={cluster.get_status()['raw_used_bytes'] // MIB}"
            )
            if not rows:
                break
        for row in rows[:4]:
            prefix = row["name"].split("@")[0].split("-")[0]
            print(
                families[int(prefix[1:])][1],
                *(
                    (item["name"], item["allocated_bytes"], item["used_bytes"], item["dependents"])
                    for item in all_rows
                    if item["name"].split("@")[0].split("-")[0] == prefix
                ),
                sep="\n",
            )
        cluster.restart_gateways()
        for contents, _ in families:
            for name, data in contents.items():
                client = Client(cluster.attach(name))
                assert_true(client.read(0, SIZE) == data, f"WRONG {name}")
                client.handle.shutdown()
        time.sleep(10)

        def list_depths():
            return [
                (item["name"], item["chain_depth"], item["stored_bytes"])
                for item in cluster.run_json("volume", "list")
            ]

        expected = list_depths()
        print("largest", sorted(expected, key=lambda item: -item[2])[:6])
        for name in cluster.get_node_names("metadata"):
            cluster.kill_nodes(name)
            print("differences", set(list_depths()) ^ set(expected))
            cluster.start_nodes(name)
            time.sleep(3)
        assert_true(not rows, f"{len(rows)} deleted snapshots stay")
        cluster.wait_until_consistent()


if __name__ == "__main__":
    check_release()
