# A job replaced intact data with a degraded copy

[Incarnations](../incarnations.md) now detect a restart at any delay. The timers of edits remain only to avoid a disk that has just failed.

**Found by** a model testing large volumes, on release 0.2.0.

**Symptom.** Three of 15 hosts failed during the flattening of 24 GiB. The repair finished, and the status
tolerated three further failures. After one more, the flattening ended, and over 100 MiB were lost. A model testing
the core lost data likewise with a compaction whose edit was delayed by 5 s. With old disks, the status then
tolerated three failures for a chunk with 8 fragments.

**Cause.** Repair, reconciliation and the status see only referenced chunks. A flattening referenced
a whole range in one edit, minutes after it wrote the first chunk, and nothing checked those chunks again.
Destages, compactions, repairs and large writes had the same gap whenever a put or the shard was slow.

**Fix.**

- `publish_verified_edit` sends every edit of a job. If the fragments are older than 1 s, it first reads one row of
  each, and it does so again while the shard does not answer. It rebuilds the fragments of a node that fails or is 2 s late
  on other nodes. If that is impossible, it waits up to 30 s for a late node, or fails the job, which leaves the old data in place.
  A large write is verified if its puts took over 1 s, and while its commit is unanswered. A failure of the latter reopens the volumes of that commit.
- A request can be delayed after that. So the leader returns each edit with a token, and accepts it only with that token, within 1 s.
  The lifetime doubles if the sender cannot meet it. A token that names a down node makes the sender verify again.
- From format version 3 on, a flattening publishes after 1 GiB or 30 s. Each step merges its entries into the oldest run
  of the range, and the shard stores the position. A run of over 4 million entries gets larger steps, of one block for 16 entries.

**Failed attempts.** The first fix had three faults. A model that tested it found the first two.

| First fix | Fault |
|---|---|
| One missing fragment failed the job | With one disk of 14 that failed only reads, no job of over 1 s finished. |
| A verification waited 30 s | A disk that hung after a destage's put stalled writes for that time. |
| The leader returned only edits with a down node | It accepted a delayed edit after old disks had returned. |

**Rejected without building.**

| Option | Why not |
|---|---|
| Reject by the leader's view alone | It misses a disk that was rolled back. With 11 hosts, one node without heartbeats would stop all destaging. |
| Reference the chunks before their run | Their loss would be reported as lost data, and an abandoned job would need a cleanup. |

**Tests.** `tests/cluster/job_redundancy_test.cc` lost data in a flattening, a destage, a compaction and a large write without the fix.
`tests/integration/test_delayed_compaction.py` has the two cases of the compaction.

**Cost.** Each edit is sent twice. A job that takes over 1 s reads 4 KiB of each new fragment. A step rewrites the pages of one run, and makes a
concurrent compaction of that run fail. Until an upgrade is finalized, a step is a whole range.

**What remains.** An edit from or to a node of 0.2.0 has no token. A loss then needs four failures between the last check and the edit.
A commit has none either, and is [verified afterwards](delayed-commit.md).
