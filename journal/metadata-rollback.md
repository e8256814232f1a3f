# Detecting a rollback of all metadata disks

## Problem

With all seven metadata nodes on older copies, release 0.1.0 served stale blocks, reported `ok`, and told
the storage nodes that every newer fragment was garbage. Putting the current disks back gave EIO.
`is_garbage` never turns false within one history, and nothing checked that there was only one.

## Options

| Option | Verdict |
|---|---|
| A node stores the highest log index that it has seen | Fails once the fork grows past it. This is what format version 1 gets. |
| Compare Raft terms | Needs a table of terms in each checkpoint, and leaves session names colliding. |
| Keep unreferenced fragments of the sessions that were open at a power loss | Closes the last 100 ms too, but every power loss would leak space until an operator acts. |
| Send the position with every append | Costs bytes on the write path, and still misses the last commit. |
| Position = log index + an offset that each leader raises randomly | Chosen. One integer is both the session name and the node's record, and offset 0 is exactly version 1. |

A jump is at most 2^32, so about two million leader changes fit into a generation of 2^52. A fork is
checked when it is a few entries long, so it includes a lost position with a probability near 10^-9.
Run pages store up to 32 sessions in a dictionary. A page with more, from several terms, needs a wider
column. That cost was not measured.

Refusing verdicts is not enough. A fork that serves returns stale data and acknowledges writes, and the
return of the current disks is then a second rollback. So a group halts, and asks before it serves.
Sweeps reach a shard only 5 s after a write, which misses "write, then stop everything". Hence the 11
witnesses, which get the first change after a pause at once. An ordinary failover does not ask them.

## What failed

- At version 1 the first build detected the rollback, and forgot it 30 s later. The halted shard closed a
  silent session, leadership returned to the preferred node, and the index had passed the witnesses'.
  Commands that a halted leader proposes no longer advance the position at that version.
- That fix caused a false alarm in 1 of 2,000 seeds: a replica that had loaded a checkpoint published its
  applied index, which other replicas had skipped. It now only counts that index as included.
- A shard that was idle since the copy passed its own check, served, and was then reported as rolled back
  on the current disks. A cold start now also waits for the other groups' checks.
- Seven blank disks formed a cluster that deleted nothing, but answered "does not exist" within 0.2 s,
  before any storage node had tried to register (54 of 600 seeds). Lookups on old disks did the same (43 of
  600). Lookups now wait too, and a cluster with fewer than 4 storage hosts counts as unconfirmed.
- Version 1 could store a position as the deletion of a fragment that cannot exist, which 0.1.0 ignores.
  That was rejected: it gives an old record a new meaning before the upgrade is finalized. [It was
  adopted later](safety-at-version-1.md).

`tests/model/metadata_rollback.pml` has a counterexample for each of four rules.
