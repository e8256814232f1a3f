# Incarnations of storage nodes

## Problem

Reconciliation and repair see only referenced fragments. A fragment that a disk lost between its reply and the commit or edit was
unknown to both, and the edit replaced intact data with it. Release 0.3.0 narrowed that window with timers: edit tokens of 1 to 64 s, and
verifications after 1, 4 and 20 s. Tests lost data [within](bugs/slow-verification.md) [them](bugs/commit-names-replaced-disks.md).

## Rule

[Architecture](../docs/architecture.md#unreferenced-chunks) describes it. A request either precedes the node's announcement in the log,
so that the node's listing has its fragments, or is checked against that announcement. `tests/model/incarnations.pml` checks this in 800,000
states, and each of its six rules is needed.

## Options

They were compared on paper.

| Question | Option | Verdict |
|---|---|---|
| Value | A counter on the disk | It is rolled back with the disk. |
| | A counter of the cluster group | That group would be on the path of a restart, and it can be rolled back too. |
| | 32 random bits, replaced by compare-and-swap | Chosen. |
| When a node serves | After each shard has logged it | An append carries the writes of many shards, so one dead shard would stall the others. |
| | At once | Chosen. Writers verify until the announcement. The node counts as reconciled only after it. |
| After a mismatch | Store everything again | A plain restart would discard a job of minutes, and reopen volumes. |
| | Verify, and repeat with the leader's challenge | Chosen. It also covers down nodes, which announce nothing but may only lack heartbeats. |
| Where | When the entry is applied | Replicas of 0.3.0 would diverge, so it could start only with `finalize-upgrade`. |
| | In the leader, before the proposal | Chosen. It works at every format version. |

## Cost

A commit has 44 more bytes for each placement, of which it usually has one, and 88 for a chunk. It needs no further message. An edit
is still sent twice. While a needed node has no heartbeats, each commit on it costs
a second round trip and 11 reads for each map. Throughput was not measured.

## Beside release 0.3.0

| Old node | Behaviour |
|---|---|
| Storage | It announces nothing. Edits on it are verified by their age, as before. |
| Gateway or worker | It takes a challenge for a token, and verifies each edit. Its commits keep their timers, and are refused on replaced disks. |
| Leader | It ignores incarnations. A new sender takes its token for a challenge. A new gateway's late commit is verified only afterwards. |

## What incarnations do not replace

A shard cannot know of a failure in the last seconds, or of a restart while it had no quorum. Such a failure is one of the three that a stripe
tolerates, because repair and reconciliation see the stripe once they know of the failure. Three checks by age remain, to avoid spending that margin:

- the [verification after a late commit](bugs/delayed-commit.md), which P5 promises;
- the verification of a job's or a large write's fragments that are older than 1 s;
- the expiry of an edit's challenge, which returns a delayed edit to that verification.

The verifications of a commit after 4 and 20 s are gone. They only stopped its repetition, while an earlier attempt could still apply.

## What no protocol can fix

Four disks lose a new stripe, and its commit or edit is admitted before any of their nodes is known as down or restarted. Whatever the leader
or the writer asks these nodes, some reply is the last before the admission, and the loss can follow it. The leader's inputs are then those
of a run in which the loss follows the admission, and there it must admit. The result equals that of a later [rollback](storage-rollback.md), and
exceeds the fault model. `JobRedundancyTest` has this case with three disks, which are repaired, and with four, which are reported.

## Wrong guesses

The first version had no timer for edits, and sent each one once. It lost no data within the fault model, but it referenced disks that 0.3.0 had avoided:
`DestageReplacesADiskThatHangsBeforeTheVerification` failed, and so would the simulation's check for erased fragments. A disk that hangs
changes no incarnation.

| Option for such a disk | Verdict |
|---|---|
| The sender verifies by age | Necessary, but it misses an edit that is delayed after it was sent. |
| The leader reads the fragments when the edit arrives | It needs no timer, but adds 11 reads for each chunk to the thread that orders commits. Not built. |
| The challenge expires | Chosen. It takes 15 lines, and a second message for each edit. |

The first model kept every message ever sent in bit masks, and did not finish in 11 GB. It now keeps the last one of each process.
