# Independent check of release 0.5.0

A model that wrote none of the changes ran this check on the executable of commit a91e8557, after the last change of the product's code.
No run lost an acknowledged write, or returned a stale, torn or foreign block.

The nodes were separate processes on one shared and busy machine, with their disks on a tmpfs. Each run took at most about 3 minutes, and ran once.
Its times are not measurements. The scripts that are not named as modules of `tests/integration` are not in the repository.

## Runs with a record of all requests

Pipelined guests, relayed and direct, sent reads, aligned and unaligned writes, discards, write-zeroes, flushes and block status requests to six or seven volumes.
An offline checker searched for a linearization of each sector. It also checked torn blocks, snapshots, differences, fencing, errors, and acknowledgements with 10 hosts up.
Each run ended with `check --deep`, a read of every volume and snapshot without 3 storage nodes, and the return of all space after a deletion.

"Management" means snapshots, atomic sets, clones, rollbacks, flattenings, resizes, limits, moves between gateways and shards, migrations and handovers.
The other runs restart guests and force attaches, unless their row names other operations. The checker accepted all 17 records.

| Faults | Operations | Requests | Fault count |
|---|---|---|---|
| Kills, pauses, partitions, resets, flapping racks, kills of all nodes, 10 usable hosts, and blank or old disks | Management | 62,744 | 33 |
| Faults of relays, gateways and their links, and removals of shards | Duplicate starts, evictions, handovers, migrations, moves, `snapshot create --all`, the trash | 57,651 | 26 |
| Faults of relays, nodes and the relays' links | Completed and cancelled migrations, duplicate starts, handovers, moves | 56,588 | 38 |
| Faults of relays and gateways, with NBD over TLS | Management | 96,710 | 23 |
| Faults of metadata nodes, their blank or old disks, and `declare-lost` | Management | 62,120 | 20 |
| Kills of all nodes with old metadata disks, and over 3 old disks whose current ones return in turn | Management | 56,951 | 9 |
| Disks on FUSE that drop unsynced writes, fail or are slow | Management | 66,765 | 13 |
| With 11 hosts: flipped bits, blank or old disks, packet loss, and links that fail for large packets | Management | 60,597 | 38 |
| Erasure of the disks that `status` tolerates together with a kill of all gateways, and stops that `safe-to-stop` approves | Management | 116,391 | 9 |
| 10 hosts for 20 s, and stops of the nodes that `status` tolerates | Management | 46,505 | 5 |
| Random delays on the links between roles, kills, and blank or old disks | Management | 23,611 | 11 |
| A cluster that is filled until `ENOSPC`, beside kills and pauses | Management, and a schedule | 41,164 | 11 |
| Faults of processes, links and disks, on 48 MiB disks with 286 MiB of volumes | | 102,320 | 35 |
| Cut links from gateways and workers to up to 3 storage nodes | | 97,552 | 4 |
| Unequal racks: long kills, flapping, drains, removals and rebalancing | | 103,957 | 19 |
| The rolling upgrade from 0.4.0 and its finalization, with kills, pauses and partitions | Also snapshots and migrations | 69,221 | 17 |
| The same from 0.3.0 | Snapshots only | 46,564 | 11 |
| Total | | 1,167,411 | 322 |

The relays of these two upgrades ran 0.5.0 from the start. Those of the upgrades below started with the earlier release.

## Runs against a model

Most of these compare each reply with a model as it arrives. All passed. The fault counts of the relayed guests and of the shared writes include moves, flattenings and changes of limits.

| Run | Requests | Faults |
|---|---|---|
| The manual's upgrade from 0.4.0 under 9 relayed guests, with schedules, moves and backups to a mock of S3. 21 snapshots and 27 backups were compared. | 22,097 | A return to 0.4.0, and a kill of all nodes |
| The same from 0.3.0, with 18 snapshots and 27 backups | 11,753 | A kill of all nodes at `finalize-upgrade` |
| Mixed releases under 4 guests, from 0.4.0 | 20,840 | 10 rounds of kills, pauses or erased disks |
| The same from 0.3.0 | 26,252 | 10 rounds |
| Relayed guests that migrate, crash and start twice, in the upgrade from 0.4.0 | 159,492 | 33 |
| The same guests while the gateways turn TLS on in turn | 88,369 | 48 |
| A relay's resent shared writes apply once, in the upgrade from 0.4.0 | 117,342 | 19, and 17 kills of the writer's relays |
| The same without an upgrade | 75,455 | 19, and 22 kills |
| `qemu-io` guests against a model of the [rule for writers](../docs/nbd.md#writers) | 100 writes, closes, handovers and revocations | 55, and 18 moves |
| `promises.soak --all-features`, one round. It checks a recorded history. | 55,747 successful | 8 |
| `promises.soak --excess-faults`, two rounds | 54,706 successful | 4, and 2 audits of `status` |
| `soak.virtual_machines` with `relay admin disks fence crash` | 66,550 | 35 |
| `soak.disk_faults` with `damage rollback` | 18,377 | 3 rounds |
| `soak.migrations` | 12 migrations of QEMU and libvirt guests | 12 kills |
| `soak.version_trees` | 1,224 steps | Pauses, not counted |
| `soak.snapshot_release` | One seed | None |
| `soak.backup_chains` | 297 steps, with 49 restores | None |
| `soak.recoveries` | Not counted | 5 recoveries by `force-quorum` |
| Metadata backups beside random changes. 17 disks were right, and `check` named the 4 volumes with losses. | 135 steps | 3 restores |
| Concurrent `backup create` and `backup expire` against a mock of S3 that loses replies, delays requests and damages packs | 76 commands, and 32 restores | 5 kills |
| A verifying fio and repeated `volume map` in an emulated host | 1 pass of fio, and 4 comparisons | 6, and 4 moves or limits |

## Known issues that occurred

- 77 modifications in 6 of the 17 records got `EIO` instead of `EPERM` while their guest was being fenced or revoked. The checker allows that error only then, and does not establish its cause.
  The relayed guests' upgrade had 8 more, and `soak.virtual_machines` had one.
- A gateway that was cut only from the storage nodes delayed relayed guests by 10 s.
- 14 moves between shards were refused for lack of space, with the message about earlier moves that are not yet flattened.

The loads avoid some [known issues](../README.md#known-issues), among them the cancelled migration of a forwarded direct client.

## The checkers reject falsified records

| Checker | Falsification |
|---|---|
| The offline checker | 14 changes of the first record, each rejected with the expected kind of violation: stale, torn, zeroed and foreign reads, wrong errors, earlier fencing and revocation, a second owner, 10 hosts, shifted snapshots, a false atomic set and an empty difference |
| The guests of the manual's upgrade and of the mixed releases | A stale read, a torn block, and images from before and after a snapshot |
| Relayed guests, shared writes, the rule for writers | A zeroed sector, a write that applies twice, and the success of a fenced write |
| `promises` | The 76 cases of `test_checker.py` |
| `soak.virtual_machines` | Its mode `selftest` |
| `soak.disk_faults`, `version_trees`, `backup_chains` and `recoveries` | Zeros in place of written blocks |

The checks of `soak.migrations`, `soak.snapshot_release`, fio, the metadata backups and the concurrent backups were not falsified.

## What checks each group of promises

The last two columns are from reading the tests' names and documentation. This check did not run the suite.

| Group | A record or a model of this check | Only the suite | Nothing |
|---|---|---|---|
| [P1 to P5](../docs/guarantees.md#promises) and the invariants | All five, also during management operations, and the reclamation of orphans | Stopped clocks, bounded queues, late commits | A power loss of real hardware |
| Ownership | Waiting, fencing, release, handover, revocation, read-only clients | Limits on clients, proxies, a dead client's delayed write | |
| Metadata | Lost, old and blank replicas, `declare-lost`, replacements, moves, removals of shards | Forks, bad sectors, refused layouts, the balancer's rules | |
| Space and repair | Full clusters, repair, drains, rebalancing, flipped bits, returned space | Thresholds, the live limit, shares, copysets, the scrub, over 3 replaced storage disks, `disk erase` | The scrub's period and the 7 days of previous copies, in real time |
| NBD, relays and guests | All request kinds, failover, restarts of relays, resent writes, migrations | Negotiation, invalid requests, memory limits, configured gateway groups, `guest resize` | |
| Devices and OpenStack | One short run of mapped devices | The other behavior of devices, and the drivers | A whole OpenStack has only `scripts/test-cloud`, which is outside CI |
| Volumes and snapshots | The contents of snapshots, atomic sets, clones, rollbacks and restores from the trash | Usage figures, rates of limits, the timing and retention of schedules, protection, labels | |
| Backups | The contents of chains of files, exports and S3 backups, and concurrent retention | Refused inputs, interrupted commands, pipes, a real S3 server (Ceph) | AWS S3 |
| Disaster recovery | `force-quorum`, `metadata restore`, and rollbacks of metadata disks | New addresses, forks, revoked tokens | |
| Upgrades | From 0.3.0 and 0.4.0, the return to 0.4.0, and an interrupted finalization | Disks of 0.1.0 and 0.2.0, newer formats, the package | |
| Operations and the API | The failures that `status` and `safe-to-stop` tolerate, and `cluster restart` | The API's contract, idempotency keys, the dashboard, metrics, alerts, configuration | |
| Security | Revoked URIs serve nothing. | Credentials, roles, tokens, the audit log, isolation of nodes | |
| Scale and speed | | Counts in simulated large clusters | No test checks speed. [The measurements](scale-of-0.5.0.md) precede this commit, and used at most 500 machines. |

## Failures of the setup

A first run with TLS did not start, because the certificates lacked its gateway group's host, which the gateways refuse as documented. It was repeated without the group.
In a trial before these runs, the emulated host of mapped devices hung while its kernel booted. That is an [open lead](open-leads.md#tools).

## The reproductions of earlier finds

All 266 scripts ran once on a91e8557, with a copy of their support code that finds a relay's store through its socket.

| Scripts | Passed | Others |
|---|---|---|
| 138 of the bugs of 0.4.0 | 137, and all 138 controls | Swap on a mapped device, a known issue |
| 128 of the bugs of 0.2.0 and 0.3.0 | 119; their controls did not run | No quorum after vacancies, a known issue. Seven need a rolling upgrade from 0.1.0, and one a build without jemalloc, so these did not get past their setup. |
