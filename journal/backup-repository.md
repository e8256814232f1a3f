# The format of off-site backups, and their retention

## Problem

Backups were local files in a chain: a restore read every increment, and no old file could be deleted. The guests write 4 KiB at
random, so a night's changes touch nearly every megabyte of a volume. Several workers, and the command, may write one volume's
backups at once, and a paused one may continue hours later.

## Layout

| Option | Why or why not |
|---|---|
| Fixed objects of 4 MiB, uploaded again when any block changes | Needs no index, but 2,048 random changes touch all 128 objects of a 512 MiB volume: 512 MiB for 8 MiB. |
| Packs without an index, and a region is uploaded again when half of it is dead | A restore replays every night's packs. With uniform writes, all regions reach the limit in the same night, which is a full backup. |
| Packs of changed blocks, and a copy-on-write index for each GiB (chosen) | The same 2,048 changes upload 8.01 MiB, whether the volume has 64 or 512 MiB. |

Only the chosen one was built; the others' figures are arithmetic. A pack that is at most half used is emptied by reading its
remaining blocks from the snapshot, so the bucket is never read for that. The copies are paid for by a credit of one block for each
superseded block. A unit test holds a night to twice its changes plus 2 MiB, and the space to twice the volume after 60 nights.

## Retention

| Option | Why or why not |
|---|---|
| A lock object with a lease | A paused writer outlives any lease, so safety would depend on a timer. |
| Mark and sweep each night | Reads every index and lists every object, so its cost follows the size. `backup expire` does it on request. |
| Each backup lists what its successor no longer uses, and a manifest is created with `If-None-Match` (chosen) | The cost follows the changes. The commit that expires a backup also makes every writer fail that depended on it. |

A conditional creation alone is not enough: a late writer can re-create a manifest that has since expired, and would then delete
packs that the real chain uses. So it lists the manifests after its commit. `backup_retention.pml` has the counterexample as
`NO_CONFIRMATION`.

A pack's name is derived from the snapshot and its block addresses. So a job resumes from one listing, with no checkpoint, and
without reading the packs that exist.

## Libraries

| Choice | Measured |
|---|---|
| libcurl is loaded with `dlopen` | `caldera --version` took 6.8 and 8.3 ms of CPU and 770 page faults. With libcurl preloaded, it took 13.4 and 14.0 ms and 1,065. Every node and command would pay that. |
| zstd level -3 | `zstd -b -B4M` on 200 MiB of `/usr`, on a busy machine: level 1 gave 2.30 times at 271 MB/s, -1 gave 2.13 at 318, and -3 gave 2.04 at 556. The whole worker went from 202 to 261 MiB for each CPU second, on 768 and 512 MiB of those files, one run each. |
| Blocking libcurl calls on up to 32 threads | The multi interface would need a second event loop, and compression needs threads anyway. |
| Ceph's gateway in the tests | With `memstore` it starts in 2.5 s and 130 MiB. It needs `ms_mon_client_mode = crc` without cephx. Its cache is off: with it, the test that kills the gateway took 67 s, and without it under 20 s. |

## Failures

- libstdc++ 12 passes the capacity, not the size, to the function of `resize_and_overwrite`. Objects of 16 to 29 bytes decoded with
  trailing garbage. The unit tests missed it, and the first run against a real server found it.
- The first version refused to back up a snapshot that was older than the newest backup, by comparing map versions. A model that
  tested the commands found three ways around that: a rollback, a move between shards, and a deleted snapshot. `--keep 1` then deleted the
  newer backup. A refusal by time would stop all backups after one wrong clock, so expiry compares the times instead, and errs by keeping.
