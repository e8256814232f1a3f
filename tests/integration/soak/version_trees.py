"""Checks snapshots, rollbacks, clones, flattenings, diffs, dirty bitmaps and backups against
a model, while workers and metadata nodes are paused. Arguments: SEED SECONDS.
"""
import random
import sys
import threading
import time
import traceback

import nbd

from conftest import run_cluster
from soak.support import assert_true, log_message

BLOCK = 4096
REGION_BLOCKS = 512
REGION_OFFSETS = [0, (64 << 30) - (1 << 20), 130 << 30]
SIZES = [2 << 20, 65 << 30, 131 << 30]
REGION_SIZE = REGION_BLOCKS * BLOCK
DURATION = int(sys.argv[2])
failures = []


def run_family(cluster, prefix, deadline):  # noqa: C901
    generator = random.Random(sys.argv[1] + prefix)
    volumes, snapshots, handles, backups, bitmaps = {}, {}, {}, {}, []
    counter = 0

    def connect_client(name, base=None):
        handle = nbd.NBD()
        if base:
            handle.add_meta_context("qemu:dirty-bitmap:" + base.split("@")[1])
        handle.connect_uri(
            cluster.run_json("snapshot" if "@" in name else "volume", "attach", name)[0]["uri"]
        )
        return handle

    def get_handle(name):
        if name not in handles:
            handles[name] = connect_client(name)
        return handles[name]

    def detach_target(name):
        if handles.pop(name, None):
            bitmaps[:] = [item for item in bitmaps if item[1] != name]
            cluster.run(
                *(
                    ["snapshot", "detach", name]
                    if "@" in name
                    else ["volume", "detach", name, "--force"]
                )
            )

    def forget_snapshot(name):
        detach_target(name)
        del snapshots[name]
        backups.pop(name, None)
        bitmaps[:] = [item for item in bitmaps if item[0] != name]

    def verify_contents(name, regions, label=""):
        for offset, data in zip(REGION_OFFSETS, regions):
            step = generator.choice([1 << 16, 1 << 20, 2 << 20])
            for start in range(0, REGION_SIZE, step):
                assert_true(
                    get_handle(name).pread(step, offset + start) == data[start:start + step],
                    f"WRONG {name} at {offset + start} {label}",
                )

    def check_ranges(base, target, ranges, label):
        for index, data in enumerate(snapshots[target]):
            old = snapshots[base][index] if index < len(snapshots[base]) else bytes(REGION_SIZE)
            for start in range(0, REGION_SIZE, BLOCK):
                position = REGION_OFFSETS[index] + start
                if old[start:start + BLOCK] != data[start:start + BLOCK]:
                    assert_true(
                        any(offset <= position < offset + length for offset, length in ranges),
                        f"WRONG {label} {base} {target} at {position}",
                    )

    def modify_volume(name):
        for _ in range(generator.choice([1, 3, 20])):
            index = generator.randrange(len(volumes[name]))
            unit = generator.choice([512, BLOCK, BLOCK])
            length = unit * generator.choice([1, 2, 9, 40, 70, 300, 512])
            start = generator.randrange(0, REGION_SIZE - length + 1, unit)
            if generator.random() < 0.35:
                data = bytes(length)
                get_handle(name).zero(length, REGION_OFFSETS[index] + start)
            else:
                data = generator.randbytes(length)
                get_handle(name).pwrite(data, REGION_OFFSETS[index] + start)
            volumes[name][index][start:start + length] = data

    cluster.run("volume", "create", prefix, "--size", SIZES[0])
    volumes[prefix] = [bytearray(REGION_SIZE)]
    while time.monotonic() < deadline and not failures:
        counter += 1
        time.sleep(generator.choice([0, 0, 0.1, 0.8]))
        name = generator.choice(list(volumes))
        snapshot, other = (generator.choice(list(snapshots) or [None]) for _ in range(2))
        action = generator.choice(
            (
                "write write write write snap snap snap rollback rollback clone delsnap "
                "delsnap delvol flatten resize verify verify verifysnap diff bitmap "
                "bitmap backup detach "
            ).split()
        )
        log_message(prefix, counter, action, name, snapshot, other)
        if action == "write":
            modify_volume(name)
        elif action == "snap" and len(snapshots) < 7:
            modify_volume(name)
            cluster.run("snapshot", "create", f"{name}@s{counter}")
            snapshots[f"{name}@s{counter}"] = [bytes(data) for data in volumes[name]]
        elif action == "verify":
            verify_contents(name, volumes[name])
        elif action == "detach":
            detach_target(name)
        elif action == "flatten" and generator.random() < 0.2:
            cluster.run("volume", "flatten", name)
        elif action == "resize" and len(volumes[name]) < 3 and generator.random() < 0.3:
            cluster.run("volume", "resize", name, "--size", SIZES[len(volumes[name])])
            volumes[name].append(bytearray(REGION_SIZE))
            detach_target(name)
        elif action == "delvol" and len(volumes) > 1 and generator.random() < 0.4:
            for item in [item for item in snapshots if item.startswith(name + "@")]:
                forget_snapshot(item)
            detach_target(name)
            cluster.run("volume", "delete", name, "--yes")
            del volumes[name]
        elif not snapshot:
            pass
        elif action == "rollback":
            name = snapshot.split("@")[0]
            detach_target(name)
            cluster.run("snapshot", "rollback", snapshot, "--yes")
            volumes[name] = [bytearray(data) for data in snapshots[snapshot]]
        elif action == "clone" and len(volumes) < 2:
            cluster.run(
                "volume",
                "clone",
                snapshot,
                f"{prefix}-{counter}",
                "--for-gateway",
                f"gateway-{generator.randrange(2)}",
            )
            volumes[f"{prefix}-{counter}"] = [bytearray(data) for data in snapshots[snapshot]]
        elif action == "delsnap" and len(snapshots) > 2:
            forget_snapshot(snapshot)
            cluster.run("snapshot", "delete", snapshot, "--yes")
        elif action == "verifysnap":
            verify_contents(snapshot, snapshots[snapshot])
        elif action == "diff":
            check_ranges(
                other,
                snapshot,
                [
                    (item["offset"], item["length"])
                    for item in cluster.run_json("snapshot", "diff", other, snapshot)
                ],
                "diff",
            )
        elif action == "bitmap":
            if (
                other != snapshot
                and other.split("@")[0] == snapshot.split("@")[0]
                and len(bitmaps) < 5
            ):
                get_handle(snapshot)
                bitmaps.append((other, snapshot, connect_client(snapshot, other)))
            for base, target, handle in bitmaps:
                ranges = []

                def add_extents(_context, offset, entries, _error):
                    for length, flags in zip(entries[::2], entries[1::2]):
                        if flags:
                            ranges.append((offset, length))
                        offset += length

                for offset in REGION_OFFSETS[: len(snapshots[target])]:
                    handle.block_status(REGION_SIZE, offset, add_extents)
                check_ranges(base, target, ranges, "bitmap")
        elif action == "backup":
            path = cluster.directory / f"{prefix}-{counter}.backup"
            base = generator.choice(list(backups.values()) or [None])
            cluster.run("backup", "create", snapshot, path, *(["--base", base] if base else []))
            backups[snapshot] = path
            restored = f"{prefix}-restored"
            cluster.run("backup", "restore", path, restored)
            verify_contents(restored, snapshots[snapshot], str(path))
            detach_target(restored)
            cluster.run("volume", "delete", restored, "--yes")
    for name, regions in (volumes | snapshots).items():
        verify_contents(name, regions)
        detach_target(name)
    cluster.run("volume", "delete", *volumes, "--yes")
    log_message(f"{prefix}: {counter} steps")


def check_families():
    with run_cluster(
        storage_nodes=12,
        metadata_nodes=3,
        shards=2,
        gateway_threads=1,
        workers=2,
        disk_size="160M",
        write_buffer="4M",
    ) as cluster:
        deadline = time.monotonic() + DURATION

        def run_guarded(prefix):
            try:
                run_family(cluster, prefix, deadline)
            except BaseException as error:
                traceback.print_exc()
                failures.append(f"{prefix}: {error}")

        threads = [
            threading.Thread(target=run_guarded, args=(f"f{index}",), daemon=True)
            for index in range(10)
        ]
        for thread in threads:
            thread.start()
        while time.monotonic() < deadline and not failures:
            names = random.choice(
                [
                    cluster.get_node_names("worker"),
                    [
                        random.choice(
                            cluster.get_node_names("worker") + cluster.get_node_names("metadata")
                        )
                    ],
                ]
            )
            cluster.pause_nodes(*names)
            time.sleep(random.choice([0.3, 2, 5]))
            cluster.resume_nodes(*names)
            time.sleep(8)
        for thread in threads:
            thread.join()
        assert_true(not failures, str(failures))
        cluster.wait_until_consistent()


if __name__ == "__main__":
    check_families()
