"""Checks volume changes, incremental backups and restores against a model.

Arguments: SEED SECONDS.
"""
import random
import sys
import time

from conftest import run_cluster
from harness.client import Client
from harness.scenarios import SMALL_CLUSTER
from soak.support import SHARD_1, SHARD_2, START_TIME, log_message


def main():  # noqa: C901
    generator = random.Random(int(sys.argv[1]))
    volumes, snapshots, backups = {}, {}, []
    restore_count = 0
    with run_cluster(
        **SMALL_CLUSTER | {"gateways": 2, "write_buffer": "16M", "shards": 2, "disk_size": "96M"}
    ) as cluster:
        step = 0
        while time.monotonic() - START_TIME < int(sys.argv[2]):
            step += 1
            action = (
                generator.choice(
                    (
                        "write write write write snapshot snapshot snapshot clone resize "
                        "rollback flatten unsnapshot backup backup backup detach "
                    ).split()
                )
                if volumes
                else "create"
            )
            if len(snapshots) > 12:
                action = "unsnapshot"
            name = generator.choice(list(volumes)) if volumes else None
            snapshot = generator.choice(list(snapshots)) if snapshots else None
            if action == "create":
                name = f"v{step}"
                volumes[name] = bytearray(512 * generator.randrange(100, 2000))
                cluster.run("volume", "create", name, "--size", len(volumes[name]))
            elif len(volumes) > 4:
                cluster.run("volume", "detach", name, "--force")
                cluster.run("volume", "delete", name, "--yes")
                del volumes[name]
                snapshots = {
                    key: data for key, data in snapshots.items() if not key.startswith(name + "@")
                }
            elif action == "write":
                client, contents = Client(cluster.attach(name)), volumes[name]
                for _ in range(generator.randrange(1, 8)):
                    length = min(
                        len(contents), generator.choice((512, 4096, 8192, 65536, 512 * 700))
                    )
                    offset = generator.choice(
                        (
                            len(contents) - length,
                            *(
                                generator.randrange(0, len(contents) - length + 1, alignment)
                                for alignment in (512, 4096)
                            ),
                        )
                    )
                    kind = generator.choice("wwwdz0")
                    data = generator.randbytes(length) if kind == "w" else bytes(length)
                    client.write(offset, data) if kind in "w0" else (
                        client.discard if kind == "d" else client.write_zeroes
                    )(offset, length)
                    contents[offset:offset + length] = data
                client.disconnect()
            elif action == "snapshot":
                cluster.run("snapshot", "create", f"{name}@s{step}")
                snapshots[f"{name}@s{step}"] = bytes(volumes[name])
            elif action == "resize":
                volumes[name] += bytes(512 * generator.choice((1, 3, 8, 100)))
                cluster.run("volume", "resize", name, "--size", len(volumes[name]))
            elif action == "flatten":
                cluster.run("volume", "flatten", name)
            elif action == "detach":
                cluster.run("volume", "detach", name, "--force")
            elif not snapshot:
                continue
            elif action == "clone":
                cluster.run(
                    "volume", "clone", snapshot, f"v{step}", *generator.choice((SHARD_1, SHARD_2))
                )
                volumes[f"v{step}"] = bytearray(snapshots[snapshot])
            elif action == "rollback":
                name = snapshot.split("@")[0]
                cluster.run("volume", "detach", name, "--force")
                cluster.run("snapshot", "rollback", snapshot, "--yes")
                volumes[name] = bytearray(snapshots[snapshot])
            elif action == "unsnapshot":
                cluster.run("snapshot", "delete", snapshot, "--yes")
                del snapshots[snapshot]
            elif action == "backup":
                bases = [path for path, key in backups if key in snapshots]
                path = cluster.directory / f"b{step}"
                cluster.run(
                    "backup",
                    "create",
                    snapshot,
                    path,
                    *(
                        ("--base", generator.choice(bases))
                        if bases and generator.random() < 0.93
                        else ()
                    ),
                )
                backups.append((path, snapshot))
                cluster.run("backup", "restore", path, "restored")
                cluster.run("volume", "export", "restored", cluster.directory / "raw")
                assert (cluster.directory / "raw").read_bytes() == snapshots[snapshot], (
                    step,
                    snapshot,
                )
                (cluster.directory / "raw").unlink()
                cluster.run("volume", "delete", "restored", "--yes")
                restore_count += 1
    log_message("steps", step, "restores", restore_count)


if __name__ == "__main__":
    main()
