# Why the Raft core is ours, and its shape

## Problem

The block map needs a replicated log that runs in the seeded simulator, survives a replica with an
old disk, and costs little CPU for each commit with 7 voters. Only Debian 12 packages are allowed.

## Options

These findings come from the evaluation that preceded the project; they were not repeated.

| Candidate | Finding |
|---|---|
| NuRaft, braft, FoundationDB, Seastar | Not packaged. |
| libraft 0.15 | Lacks later safety fixes: old-term entries committed by counting, double votes, elections on unpersisted entries. |
| libraft 0.22 | The right shape, at 459 us a commit with 7 replicas. Six defects were reproduced in its core, two of which break commit safety, and a replica with an old disk votes at once. |
| etcd 3.4 | 654 us a commit with 3 members. The map and its checkpoints would still be ours, and it cannot run in the simulator. |

The six defects are scripted in `tests/unit/raft/regression_test.cc`.

## Decisions

- **`Replica` does no I/O.** It returns writes and messages, and holds back each reply until the
  state behind it is durable. `HostedGroup` connects it to the shared log and the network.
- **The log is read from memory only.** Entries are freed once every member holds them, or beyond a
  byte limit. A follower that needs more gets a fresh capture of the state machine.
- **One checkpoint covers all groups.** Per-group checkpoints need a pin for each group and a way to
  move an idle group's records. Here an unchanged group reuses its blob and pins nothing. The cost:
  a follower that installs a received checkpoint is suspended until all changed groups are written.
- **The commit index is never stored or sent alone.** It travels with the next append or heartbeat.
- **Only the fastest quorum gets each entry at once.** The rest get batches every 20 ms, or
  everything once a commit is 3 ms late, which also selects the quorum anew. Both times were
  [raised later](commit-latency.md#cpu-time).
- **A follower keeps a long poll open to its leader.** When the connection breaks, the voters stand
  20 ms apart. The election timeout can then stay at 600 ms, which a loaded machine does not trip
  easily, and pre-vote makes a false alarm harmless.

## Measurements

Seven processes on one 32-vCPU machine and one file system, plain TCP on loopback, an empty state
machine, 2,000-byte commands at depth 1, 2 s a run, the two settings alternating. Compilers were
running (load average 20), so trust the ratio rather than the values. The harness was a throwaway
loop around `Group::propose`. CPU is the sum over all seven processes.

| `lazy_replication_interval` | CPU per commit (us) | Median latency (us) | 99th percentile (us) |
|---|---|---|---|
| 20 ms | 540, 476, 476 | 532, 448, 452 | 1491, 830, 1124 |
| 0 | 793, 720, 843 | 532, 470, 572 | 844, 692, 870 |

Lazy replication saves about 37% of the CPU and leaves the median alone. Its 99th percentile was
worse in all three pairs, as expected when a commit waits for all of 3 followers instead of the
first 3 of 6. CPU is the scarcer resource, so it is on by default.

In the same setting, a leader that exited was replaced after 51, 52 and 55 ms, and an idle group
used 2.2 to 2.4% of one core over the seven processes.

A paused leader breaks no connection, so the election timeout applies. In the simulator, over 300
seeds for each of 6 settings (3 or 7 voters, 2 of 7 dead, disk latency up to 0.2 or 5 ms), the next
leader committed after a median of 640 to 725 ms, and at most 915 ms.

## What went wrong

- Random timeouts alone were assumed to separate candidates. A recovery election needs every vote,
  so any collision wastes the term, and the random schedules lost up to 17 terms in a row. A
  candidate now gives up its pre-vote round when it hears from one with a newer log or a higher
  boot nonce.
- Writing in parallel lets a leader commit without its own disk, so nothing bounded its write
  queue. It now steps down when the queue exceeds a limit.
