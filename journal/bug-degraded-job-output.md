# A job replaced intact data with a degraded copy

**Found by** a model testing large volumes, on release 0.2.0.

**Symptom.** Three of 15 hosts failed during the flattening of 24 GiB. The repair finished, and the status
tolerated three further failures. After one more, the flattening ended, and over 100 MiB were lost.

**Cause.** Repair, reconciliation and the status see only referenced chunks. A flattening referenced
a whole range in one edit, minutes after it wrote the first chunk, and nothing checked those chunks again.
Destages, compactions, repairs and large writes had the same gap whenever a put or the shard was slow.

**Fix.**

- `publish_verified_edit` sends every edit of a job. If the fragments are older than 1 s, it first reads one row of
  each, and it does so again while the shard does not answer. One missing fragment fails the job, which leaves the old data in place.
  A large write is verified if its puts took over 1 s, and while its commit is unanswered. A failure of the latter reopens the volumes of that commit.
- A request can be delayed after that. So the leader returns an edit with a fragment on a node that is down,
  and accepts it once the sender has verified it again.
- From format version 3 on, a flattening publishes after 1 GiB or 30 s. Each step merges its entries into the oldest run
  of the range, and the shard stores the position. A run of over 4 million entries gets larger steps, of one block for 16 entries.

**Rejected without building.**

| Option | Why not |
|---|---|
| Reject by the leader's view alone | It misses a disk that was rolled back. With 11 hosts, one node without heartbeats would stop all destaging. |
| Rebuild the lost fragments before the edit | A second repair path, with its own retained sources. Repeating a bounded step is simpler. |
| Reference the chunks before their run | Their loss would be reported as lost data, and an abandoned job would need a cleanup. |

**Tests.** `tests/unit/gateway/job_redundancy_test.cc` lost data in a flattening, a destage, a compaction and a large write without the fix.

**Cost.** A job that takes over 1 s reads 4 KiB of each new fragment. A step rewrites the pages of one run, and makes a
concurrent compaction of that run fail. Until an upgrade is finalized, a step is a whole range, so one failed node
repeats the copy of that range.

**What remains.** A journaled write is not checked again while its commit waits. The leader checks no commit, and cannot see a disk that was rolled back while an edit was in transit.
A loss then needs four failures between the last check and the commit.
