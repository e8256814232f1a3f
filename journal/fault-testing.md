# Fault testing on real processes

## Problem

The simulation shares the system's code and its authors' assumptions, and never runs io_uring, TCP,
TLS or a real disk. `tests/integration/promises` checks the same promises from outside. Its checker
was written from the promises and the user documentation, before its author read `src/`.

## Checker design

| Option | Decision |
|---|---|
| Compare each read with the last acknowledged write | Misses a read that returns a new value and then an old one. Not built. |
| Interval analysis for unique values (Gibbons and Korach) | Needs whole-block writes and unique values. Discards all write zero, and unaligned writes are where read-modify-write breaks. Not built. |
| Exact search for each block (Wing and Gong, with memoization) | Chosen. It agrees with exhaustive enumeration on 3,000 random histories. |

- A block has four fields at unaligned offsets. One model then covers torn blocks, lost partial
  writes and discards.
- The search takes a matching read at once, and never overwrites a value that a later read returns.
- Snapshots are ordered with writes, but not with reads. A snapshot may contain a committed write
  whose reply has not reached the gateway, while the gateway still serves the old value.
- Each thread pipelines on one blocking socket, so recorded end times are somewhat late. That can
  hide a violation, but cannot invent one.

Two mistakes, both found by reading and not by a failure: the first checker let a write that got
`EPERM` take effect if it was sent before the fencing completed, and the bit rot test reused one seed
for its three passes, so a pass could undo flips of the previous one.

## The checks can fail

Seven bugs of `tests/simulation/check_seeded_bugs.py`, each built into the real executable:

| Bug | Tests that failed | First violation |
|---|---|---|
| acknowledge-on-10-fragments | 2 of 2 with ten hosts | P5 |
| no-epoch-check | 3 of 3 with a fenced gateway | Not linearizable |
| no-lease-check | 3 of 3 with a fenced gateway | A fenced request succeeded |
| no-row-checksum | 1 of 1 with bit rot | Bytes that were never written |
| unlocked-read-modify-write | 1 of 1 with crashes | Not linearizable |
| destage-across-snapshot | 0 of 1 with crashes, 6 of 6 with three failed nodes or damaged disks | P4 |
| no-connection-fencing | 0 of 1 with crashes, 6 of 6 with three failed nodes or damaged disks | A fenced request succeeded |

I expected every test to detect the last two. The crash test completes only about 4,000 requests,
probably too few for a destage behind a snapshot, or for a displaced connection.

## One machine

No run found a violation, and none was repeated after a failure.

- The 22 fault tests passed twice, in 254 s and 227 s with 3 workers on a busy 32-core machine. They
  include a rack of 3 storage nodes and 1 metadata node that flaps 50 times, by SIGKILL and by
  partition. Space use stayed below the limit of half the capacity, with no orphan or missing fragment.
- Three soaks of 15 minutes at 0d35257: 63 rounds, 583 faults and 1.15 million successful requests.
  One of 5 minutes at c74fc6b, with the stricter `EPERM` rule: 6 rounds.

## 25 machines

One-core VMs (AMD EPYC, ext4 on a loop device, round trips from 2 ms): 14 storage in 5 racks, 7
metadata, 2 gateways, 1 worker and 1 client, configured by `deploy/generate-configs`. The commit was
0d35257, before the stricter `EPERM` rule. Three runs of `promises.check_cluster` without a rate limit
checked 206,287, 298,401 and 180,006 successful requests, 331 snapshots and 88 forced attaches. Each
had no violation, and ended with `health` ok and a clean deep check.

The stall is the longest interval without an acknowledged write on a volume. These are single
observations on shared hosts, and a run without faults also had one of 0.5 s.

| Run | Fault | Duration | Longest stall |
|---|---|---|---|
| 1 | A gateway and 3 storage machines are partitioned, then lose power | 10 s for the gateway | 13.6 s |
| 1 | Both gateways and 3 storage machines lose power | 6 s for the gateways | 6.5 s |
| 1 | 3 metadata machines lose power, twice | 10 s | 1.4 s |
| 1 | All 24 servers lose power within 1.3 s, twice | 7 s | 10.9 s |
| 2 | A rack of 3 storage and 2 metadata machines is partitioned | 12 s | 1.0 s |
| 2 | 4 storage machines are partitioned, which leaves 10 | 12 s | 13.2 s, as P5 requires |
| 2 | 3 metadata machines receive but cannot send | 12 s | 3.0 s |
| 2 | A gateway reaches only the client | 15 s | 16.0 s |
| 2 | Metadata splits 3 to 4, with a gateway on each side | 12 s | 5.0 s |
| 2 | One storage disk is limited to 10 IOPS and 1 MiB/s | 20 s | 0.7 s |
| 2 | All metadata disks are limited to 100 IOPS | 15 s | 0.5 s |
| 3 | 26 random power losses with storage disks at 400 IOPS: 7 of all storage machines, 4 of all metadata machines | 1 to 2 s each | 3.9 s |

## Audit of the tests against the promises

| Gap | Change |
|---|---|
| The recorded load had no clones, resizing or rate limits. A new limit reopens the volume under its connections. | The management operations include them. A clone is read after its snapshot was deleted, and checked as that snapshot. |
| `dev up` sets `accept_data_loss`, so no recorded history ran with the guard against blank disks. | Erased and rolled-back storage nodes return with the guard. |
| No test showed that a refused fourth blank disk joins after the repair. | `test_fourth_blank_disk_joins_when_repair_has_finished` |
| `EIO` for lost data was tested only in parts. | `test_loss_of_four_disks_fails_reads_and_never_returns_other_data` |
| When the HTTP tests' client began to end its output, nothing tested any longer that the server releases a connection that the client keeps open. | `HttpServerTest.ReleasesAnsweredConnectionsThatTheClientKeepsOpen` |

None of these found a defect. The guard has one lasting effect: after a real loss of data, replaced
disks stay referenced, and every further blank disk needs `accept_data_loss` until the lost blocks
are overwritten or deleted.

## The check at a583de5

The simulation found one defect at 6cb5bd1 ([simulation.md](simulation.md#later-runs)), so the checks
were repeated with its fix, at a583de5. No run on real processes found a violation.

On 25 machines, laid out as above, with 3 volumes and no rate limit:

| Commit | Faults | Successful requests | Snapshots | Forced attaches |
|---|---|---|---|---|
| 7c957cd | 10 fixed | 465,159 | 187 | 59 |
| 7c957cd | 28 random | 378,681 | 139 | 37 |
| 6cb5bd1 | 10 fixed | 474,771 | 181 | 44 |
| a583de5 | 10 fixed | 476,038 | 174 | 43 |
| a583de5 | 28 random | 311,949 | 149 | 41 |

The stalls at a583de5, again single observations:

| Fault | Duration | Longest stall |
|---|---|---|
| A gateway and 3 storage machines lose power | 8 s | 9.0 s |
| The same, and the 3 return with empty disks | 6 s | 6.6 s |
| 3 metadata machines lose power | 10 s | 0.7 s |
| The same, and they return with empty disks | 6 s | 0.7 s |
| All 24 servers lose power, twice | 6 s | 9.8 s |
| 4 storage machines are partitioned, which leaves 10 | 12 s | 12.2 s on all volumes, as P5 requires |
| A gateway and 3 metadata machines are partitioned from the other servers | 12 s | 12.3 s |
| A rack of 3 storage machines and 1 metadata machine is partitioned | 12 s | 3.2 s, on one volume |
| One storage disk is limited to 10 IOPS and 1 MiB/s | 20 s | Below 0.5 s |
| Random: 25 power losses, 7 of them of all servers, and 3 one-way partitions | 2 s and 5 s | 9.2 s |

Soaks on one busy machine, with the disks on a tmpfs. Only those after 7c957cd had the audit's additions.

| Commit | Minutes | `--operations` | Rounds | Faults | Successful requests |
|---|---|---|---|---|---|
| 7c957cd | 30 | Yes | 38 | 350 | 927,968 |
| af90752 | 18 | Yes | 24 | 215 | 496,571 |
| 6cb5bd1 | 22 | Yes | 30 | 262 | 642,431 |
| 6cb5bd1 | 22 | No | 34 | 313 | 695,330 |
| a583de5 | 15 | Yes | 19 | 171 | 496,856 |

## All features

The soaks above had no shared attachments, writes to clones, storage drains, TLS for NBD or full disks.
`--all-features` replaced `--operations`, and adds these checks:

| Feature | Check |
|---|---|
| A shared attachment with 3 writers | No connection displaces another. A write of a lost connection may apply until the attachment is revoked, but one that got an error never replaces a later one. |
| Full disks | `ENOSPC` is permitted only for requests that store data, and only from the time at which half of the raw space is used until the load writes again after a deletion. |
| Clones and imported images | Each has its own history, which starts with what was read from its snapshot. |
| `volume export`, `snapshot diff` | The file counts as a read of the snapshot. A difference has every block that reads differently. |
| Drain | It is cancelled once, and ends with no referenced fragment. The node is then removed and joins again, under load. |
| TLS | An invalid record fails the run, and does not count as a lost connection. |

The volume that fills the cluster is not in the history: it has a hundred times the blocks of the
others, and each has one value. Every acknowledged block is read back before its deletion. `ENOSPC`
came at 82% to 83% of the raw space of 96 MiB disks.

Three bugs were built into the executable, and one run of
`test_all_features_overlap_with_a_crash_of_the_full_cluster` detected each: a small write that is
acknowledged instead of getting `ENOSPC`, a difference without its zero ranges, and shared connections
that displace each other.

| Product | Seed | Rounds | Faults | Fills | Successful requests | `ENOSPC` | Result |
|---|---|---|---|---|---|---|---|
| 883ecb6 | 1 | 8 | 67 | 3 | 440,626 | 2,543 | Passed |
| 883ecb6 | 2 | 8 | 73 | 4 | 387,690 | 1,980 | Passed |
| 95ac76a | 3 | 7 | 59 | 6 | 361,443 | 3,660 | Passed |
| 95ac76a | 4 | 4 | 48 | 1 | 193,989 | 291 | `node remove` failed in round 5 |
| f4f5ca6 with the fix a661b84 | 4 | 9 | 86 | 4 | 480,433 | 1,861 | Passed |
| da06981 | 5 | 7 | 68 | 3 | 311,025 | 500 | Passed |
| 9a746bd | 6 | 10 | 89 | 6 | 429,385 | 5,657 | Passed |
| 203fbfa | 8 | 7 | 67 | 3 | 359,578 | 1,960 | Passed |
| 203fbfa | 9 | 6 | 53 | 2 | 313,560 | 512 | Passed |

The runs used a tmpfs of an overloaded machine, with `--minutes` 8 for seed 5, 6 for seeds 8 and 9, and
otherwise 10.

`node remove` refused a stopped node as running.
It waited 5 s by its own clock, but the leader counts 13 timer steps of 250 ms, so that its
own pause does not count against the nodes, and this leader needed 5.8 s. The command now counts its
polls, between which the leader runs at least one step. A test that pauses the leader fails without that.

Several of the first rounds had a disk fault that chose only gateways and workers, which have no
disk. Such a choice is now drawn again.

SIGTERM joined the soak's transient faults at the same time. That lowered the share of each other one
from 1/5 to 1/6, so a soak of equal length has fewer kills, pauses and partitions than before.

## The check at 0544b59

It followed the shared commit pipeline, hedged metadata calls, earlier journal hedges and the new space
throttling, and was run by a model that wrote none of them. 0544b59 adds only the protection of the
cluster group against overload, and a rack rule for metadata rebalancing, to 4b95a38. No run found a violation.

| Commit | Check | Faults | Successful requests | Snapshots | Forced attaches |
|---|---|---|---|---|---|
| 4b95a38 | 25 machines | 12 fixed | 1,251,560 | 537 | 151 |
| 4b95a38 | 25 machines | 31 random | 829,478 | 486 | 127 |
| 0544b59 | 25 machines | 13 fixed | 1,560,695 | 585 | 159 |
| 4b95a38 | Soak with all features, seed 108: 30 minutes, 24 rounds, 12 fills | 220 | 1,226,836 | 831 | 431 |
| 0544b59 | The same, seed 8304, not part of the independent check: 25 rounds, 10 fills | 223 | 1,192,710 | 801 | 409 |

The soak's gateways had 2 threads, and its disks were on a tmpfs of an overloaded machine. The simulation
passed seeds 320001 to 340000 at 0544b59, and reached CI's required counters and
`commit.partly_out_of_order`. A run from seed 300001 at 4b95a38 was stopped for it after about 14,000
seeds without a failure. [simulation.md](simulation.md#seeded-bugs-after-the-shared-pipeline) has the seeded bugs.
The 102 tests of `promises`, which include the fixed scenarios, passed at 0544b59.

The machines were those of [separate-machines.md](separate-machines.md#method). Three `check_cluster`
processes loaded 4 volumes each without a rate limit, so that a gateway's threads shared their batches.
The stalls are single observations, at 0544b59 but for the last row.

| Fault | Duration | Longest stall |
|---|---|---|
| A gateway and 3 storage machines lose power | 8 s | 8.8 s |
| The same, and the 3 return with empty disks | 6 s | 7.0 s |
| 3 metadata machines lose power | 10 s | 0.9 s, and 1.6 s at 4b95a38 |
| 3 others do, and return with empty disks | 6 s | 1.0 s |
| All 24 servers lose power, twice | 6 s | 10.0 s |
| 4 storage machines are partitioned, which leaves 10 | 12 s | 12.1 to 12.6 s on all 12 volumes, as P5 requires |
| A gateway and 3 metadata machines are partitioned from the other servers | 12 s | 12.9 s |
| A rack of 3 storage machines and 1 metadata machine is partitioned | 12 s | 1.4 s |
| 3 metadata machines receive but cannot send | 12 s | 0.9 s |
| A gateway and 3 storage machines are paused | 13 s | 13.3 s |
| One storage disk is limited to 10 IOPS and 1 MiB/s | 20 s | 0.8 s, and 1.5 s at 4b95a38 |
| The gateways receive nothing from the metadata machines | 5 s | 6.1 s |
| Random: 26 power losses, 3 of them of all servers, and 5 one-way partitions | 2 s and 5 s | 8.5 s |

The slow disk's stall was below 0.5 s at a583de5, with a quarter of the volumes. Stalls of about 1 s now
also occurred between faults, and a metadata machine used up to 85% of its core. Their cause was not determined.

Which record covers which promise of the README and `docs/`:

| Promise | Recorded history of real processes | Otherwise |
|---|---|---|
| P1 to P4, and no error but for fencing or space | Soak, 25 machines, fixed scenarios | |
| P5 | Fixed scenarios, and the stalls on 25 machines | |
| Erased, old and corrupt disks; full redundancy and no orphan afterwards | Soak. On 25 machines, only erased disks. | |
| Loss of a rack, and a restart of the whole cluster | 25 machines, fixed scenarios | |
| A full cluster; clones, flattening, images, differences, schedules, resizing, limits, shared attachments, gateway groups, TLS, drains, rebalancing, maintenance, metadata changes | Soak | |
| Atomic snapshots, rollback, renaming, block status | None | The simulation, and integration tests |
| Unsynced and torn writes, clock rates and jumps | None | The simulation only |
| `EIO` and no other data after the loss of 4 disks | None | `test_node_failures.py` |
| A guest only pauses during failover, migration or a rolling restart | None | `test_virtual_machine.py`, `test_operations.py` |

## The check at d457545: a heartbeat after the exit

**The soak with seed 51021 failed** after 21 minutes, in round 17: `node remove` answered "is running"
4.8 s after the node had exited. The 16 earlier rounds passed, with 774,874 successful requests and 561
snapshots. The history of round 17 was not checked.

A connection that is closed during a partition stays in FIN-WAIT-1, and the kernel retransmits its
heartbeat about 13 s later, even after the process has exited. For the soak, this cause is inferred from
the timing. It was then reproduced, also at 0544b59. Once it also registered 4 removed workers again.
b9cd8cf closes RPC client connections with a reset (`SO_LINGER` 0). Side by side, `node remove` refused 6
of 8 partitioned nodes before that commit, and 0 of 8 with it.

The other checks at d457545 passed:

| Check | Extent |
|---|---|
| Simulation | Seeds 340001 to 360000 |
| 25 machines | 1,241,029 requests and 700 snapshots. A second run has no verdict, because its machines were released too early. |
| A local cluster of 150 storage nodes | 233,523 successful requests. Unlike the soak and the simulation, it is large enough to enable keep-alives and scaled heartbeats. |

A review by a model judged the changed test `ReportsALostFragmentWhoseCommitArrivesAfterTheSecondPass`
as strict as before.

## The check at b9cd8cf

A reset discards unacknowledged output, so the RPC callers were reviewed, by a model that did not write the
commit. None relies on a graceful close. Calls wait for their replies, including the closing of sessions
at an exit. The only notifications are keep-alives and Raft messages, and both may be lost. A metadata node
that gets SIGTERM waits, up to a timeout, until it is no longer the leader, so its `timeout_now` has
arrived before it exits. NBD connections do not use the option. The simulated network ignores it, so only
real processes test it.

| Check | Faults | Successful requests | Snapshots | Forced attaches | Violations |
|---|---|---|---|---|---|
| The soak of 30 minutes, with the seed that had failed | 24 rounds | 1,146,586 | 860 | 438 | 0 |
| 25 machines | 10 fixed | 1,048,345 | 582 | 165 | 0 |
| 25 machines | 9 restarts with SIGTERM, 5 of them under 2% packet loss | 411,012 | 268 | 79 | 0 |
| A local cluster of 150 storage nodes | 6 crashes and 6 pauses of the cluster leader and 6 other nodes | 236,121 | 163 | 43 | 0 |

The soak had `--all-features`. It and the local cluster had their disks on a tmpfs.
The simulation passed seeds 360001 to 380000, and reached CI's required counters and
`commit.partly_out_of_order`.

The machines and the load were as at 0544b59. The machines of one power loss failed in turn, within 1.5 s.
The stalls are single observations, and the checker reports none below 0.5 s.

| Fault | Duration | Longest stall |
|---|---|---|
| A gateway and 3 storage machines lose power, twice | 9 s and 7 s | 9.6 s and 8.1 s |
| 3 metadata machines lose power, which lead the cluster group and 2 shards | 11 s | 0.8 s |
| All 24 servers lose power | 7 s | 12.0 s |
| 4 storage machines are partitioned, which leaves 10 | 12 s | 12.3 to 12.6 s on all 12 volumes, as P5 requires |
| A gateway and 3 metadata machines are partitioned from the other servers | 12 s | 13.4 s |
| A rack of 3 storage and 2 metadata machines is partitioned | 12 s | 1.1 s |
| 3 metadata machines, which lead 4 of the 5 groups, receive but cannot send | 12 s | 1.0 s |
| A gateway and 3 storage machines are paused | 12 s | 12.9 s |
| One storage disk is limited to 10 IOPS and 1 MiB/s | 20 to 33 s | 1.5 s |
| A metadata leader gets SIGTERM, 3 times | 3 s | None |
| The same under 2% packet loss, twice | 3 s | 1.1 s |
| A gateway gets SIGTERM, without and with packet loss | 3 s | 3.5 s and 4.8 s |

Stalls of up to 1.2 s also began between faults, and one of 2.2 s under packet loss alone. Their cause was
not determined.

Two repair jobs logged 4 `lost_fragments`, 1.5 s after the partition of 4 storage machines had ended. Their
chunks had probably just been replaced and deleted, but deletions are not logged, so this is inferred. The
history check, the read-back and `check --deep` passed afterwards.

## Not covered

- The VMs' power loss drops the page cache, but keeps direct writes and tears no 4 KiB block. Caldera
  uses direct I/O, so these runs cannot detect a missing sync. Only the simulated disk does.
- The load has no block status, structured replies or atomic snapshots, and its volumes are 8 MiB. The
  simulation and other integration tests cover these.
- On separate machines the checker does not know when hosts are unreachable. P5 was checked there by
  comparing the stall with the time of the partition.

## A pause is not instant

`test_paused_holder_acknowledges_and_changes_nothing_after_a_takeover` failed once on a busy machine: a
request to the paused gateway succeeded. `kill()` returns before all threads have stopped, so a gateway
thread could answer before the takeover had even begun. With CPU hogs in their own sessions, 11 of 359
reads sent right after SIGSTOP were answered before SIGCONT; plain child processes as hogs gave 0 of 150.
The harness now waits until every thread is stopped, and 0 of 271 were. The failed run did not record
which request succeeded, so its cause is inferred. The test's assertions are unchanged.
