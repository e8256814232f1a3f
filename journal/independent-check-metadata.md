# Independent check of consensus, format versions and disaster recovery

Local clusters with default settings and 32 MiB disks. One reconnecting client wrote numbered blocks
throughout, and compared every read with the acknowledged and the unanswered writes. A **fork** is the
history of a group that has started on old or blank disks.

## Schedules on real processes

| Schedule | Outcome |
|---|---|
| 3 metadata and 3 storage nodes dead for 25 s; a fourth restarts; a power loss; a fourth dies; one returns | No command needed. Writes resumed within 4 s of each power loss. |
| 1 metadata node dead for 25 s, then a power loss that kills 3 storage nodes | The same. |
| 4, then 6 old disks beside a running replica; all 7 erased in turn | No command needed, no stale read. |
| 1 node dead, and the others restarted in turn without a pause | Waits for that node, and names it. |
| 4 blank disks | `status` was exact. Other commands said only "no metadata leader answered". |
| 1 blank disk in a power loss | `dev up` had not returned after 390 s. It now fails after 9 s, with the command. |
| `force-quorum` from one survivor; after a rollback at both versions; `restore` over a live cluster | Data intact after the forced quorums. The old URI got EPERM after the restore. |
| Finalization with a node down; back to 0.1.0 with a vacancy in the log; a power loss during it; 3 + 3 older disks after it | Refused; opened; completed; caught up. |
| All disks old, then the current ones **one at a time**, version 1 | **All seven were overwritten.** Finding 1. |
| All disks blank, then the current ones one at a time, version 1 | **The same.** Finding 2. |
| All disks from before a finalization, and a power loss, 4 s after it | **A stale read, with health `ok`.** Finding 3. |
| 3 disks from a time with 3 vacancies, 1 stale voter, the others stopped | A fork, halted by the witnesses. **`force-quorum` chose it** over a running, complete log. Finding 4. |

## Findings

Each has a simulated test that failed first. 5 to 8 were reproduced only there.

| | Cause | Fix |
|---|---|---|
| 1 | Only the state machine halted. Raft truncated a log without a stored commit index. | A recovering replica ignores replicas that are known to be rolled back. |
| 2 | A blank cluster is not known to be rolled back. | A command proves that the first entry of its term has committed. |
| 3 | Storage nodes learned of the finalization from a view that they load every 10 s. | A claim carries the format version. |
| 4 | A fork has the highest term. | The command lists the histories and refuses. |
| 5 | A follower that had voted for the leader never reported its commit index, so a checkpoint replaced its log, also at version 2. | Every reply to a probe or a heartbeat has it. |
| 6 | A leader knew no term before its starting checkpoint. | Checkpoints keep the last 256. |
| 7 | A winner of a recovery election that had never restarted served without asking the witnesses. | Raft says whether a leader may follow a recovery. |
| 8 | An idle group served beside one that had halted in a conflict, and so turned its current disks into old ones. | It waits. |

The first version of fix 1 made `dev up` wait for metadata nodes that the halted groups no longer admit.

## Three old disks and vacancies

The fourth failed schedule has only three disk faults, and four nodes that are stale or unreachable. The
four voters cannot tell it from a power loss while three nodes are long dead. Raft alone can exclude it
only by making that case manual, or by filling a vacancy only while four of the remaining voters answer,
which leaves six running nodes without a quorum. Both are far more likely than the schedule. So the
witnesses halt the fork, and `force-quorum` continues from the complete log. This was reasoned, not modelled.

## Replaced tests

The replacements in `restart_test.cc`, `host_test.cc`, `status_test.cc` and `metadata_groups_test.cc`
forbid a leader where the old ones allowed one after the grace period, and still require recovery. The
random schedule had stopped erasing disks during vacancies, for the sake of its progress check. A second
test has the old budget and checks safety only. Each passed 6,000 seeds.

## Still open

- Two cases at version 1 needed new durable state. [They were closed later](safety-at-version-1.md).
- A conflict that is more than 256 terms old is [detected only while the fork is unconfirmed](bugs/fork-of-grown-group.md).
