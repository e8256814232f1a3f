# The cost of a commit on the metadata nodes

## Problem

Metadata nodes used 12 to 16 us for each operation of the main job, where a minimal program needs 3.

**That target is missed: they use about 13 us.** The gateway now sends about 600 commits a second, and each
costs about 1 ms in seven processes. At that cost, 3.5 us allows fewer than 170 commits a second.

## Changes

The commit and the Raft messages have fixed layouts. A commit's bytes are its log entry, the leader handles
it without a coroutine, and every replica applies it in place. That was not measured by itself, because the
gateway's batching changed at the same time. In the profile afterwards, no part of this work is large:

| Share of the metadata nodes, by `perf record -p` | % |
|---|---|
| Kernel: wakeups, sends and disk writes | 52 |
| Event loop, RPC and TLS | 17 |
| Applying commits and edits, on seven replicas | 9 |
| Copies, checksums and allocation | 7 |
| Raft | 5 |
| Write-ahead log | 2 |
| Protobuf | 2 |
| Job planning, deletions and history publication, without their messages | 1 |

So the other changes remove wakeups and messages. Each was then disabled by itself, in four alternating phases
of 1.7 s on one cluster, with volumes of a quarter of the size, at 50,000 ops/s. Compilers ran on other
cores. The CPU times overlap, so only the counts are evidence.

| Variant | us for each operation | Loop iterations, messages and durable writes for each commit | Mean commit at the gateway, ms |
|---|---|---|---|
| As kept | 12.4, 14.0, 13.9, 12.8 | 8.4, 7.8, 3.6 | 3.8 |
| The leader wakes for each acknowledgement, not once for its quorum | 14.9, 15.0, 14.4, 12.3 | 10.2, 8.2, 3.7 | 3.8 |
| Edits and read barriers do not wait for the next commit | 12.6, 15.3, 13.0, 12.6 | 9.0, 8.4, 3.8 | 4.0 |
| Followers apply each entry at once | 13.6, 14.4, 15.4, 13.0 | 8.5, 7.9, 3.6 | 4.1 |
| Idle groups send heartbeats every 100 ms, not 300 | 13.3, 13.2, 14.0, 13.5 | 8.7, 8.1, 3.7 | 4.2 |
| Rejected: lazy followers get entries every 100 ms, not 50 | 15.8, 13.5, 14.5, 13.6 | 8.6, 7.9, 3.6 | 4.1 |
| Rejected: one Raft round in flight | 13.6, 13.1, 14.1, 12.9 | 7.7, 6.9, 3.0 | 5.0 |

Seven idle metadata nodes use 2.8% of a core with 2 shards, and 7.9% with 128. Before the work on the data path,
in simultaneous runs, they used 4.3% and 17.2%.

## Sending the commit straight to the replicas

The gateway would send the commit to the leader and to three followers, which store it outside their logs.
That saves one of a write's four round trips. The commit "Model a commit that the gateway sends to all replicas"
has a Spin model with 3 replicas, 3 terms, one commit and one forced attach. Its 811,532 states are safe, and
each of these rules is necessary:

1. A new leader first appends the commits that its voters have stored.
2. All replies that the gateway counts have the leader's term.
3. The leader refuses the commit while an uncommitted command could fence it.
4. The leader has committed an entry of its term. The first model lacked this rule, and Spin refuted it.

A plain majority suffices, because applying a commit that was never acknowledged is like a late retry.

**It is not built, so its gain is unmeasured here.** The model has no old disks, recovery elections, membership
changes or forced quorums, and each of those would have to account for acknowledged data outside the log. The
leader would also have to validate commits against uncommitted state, and the gateway would send four messages
instead of one.
