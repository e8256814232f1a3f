# Open leads

Suspicions that models had while they tested or fixed the system. None has a test, and most come only from reading the code.

## Lost or wrong data

| Lead | Where |
|---|---|
| The simulation has no oracle for fragments that are lost before an edit. | `tests/simulation` |
| Three old metadata disks from a time of vacancies elect a fork. A confirmed fork overwrites a conflict over 256 terms old unseen. | [metadata-forks.md](metadata-forks.md) |
| Retained sources are released after 7 days, or early after a second swap of old copies with under 15% free, or before format version 3 by a new leader whose clock is ahead. They are not repaired, so a node that dies takes its source fragments with it. | `metadata/shard/source_retainer.cc` |
| Seen once in a simulation: after 6 of 12 disks were replaced in turn, a draining node crashed and the originals returned, a block did not answer. | |
| A proxy before a gateway outside a group hides a dead client. A relay on a full disk cannot store a guest's URI. | [bug-delayed-first-write.md](bug-delayed-first-write.md) |
| A displaced client returns after an undetected rollback of the metadata. | [writer-identity.md](writer-identity.md) |
| Damage to a log's last batch passes for a torn write. No background check finds a wrong cell with a valid checksum. | [bad-sectors.md](bad-sectors.md) |
| Nodes are selected by name, and a timed-out change of a node or a setting can apply late. An idempotency key older than the last 16,384 counts as new. | `management/` |
| Two swaps of volume names during a backup may back up the wrong volume. | `management/image_export.cc` |

## Availability

- The confirmations of reads load a shard with up to one request in flight for each gateway thread. That was not measured at scale.
- The groups of a recovery decide independently, so a shard can take a generation that the cluster group gives up. An unreachable
  node of 0.2.0 counts as down, so the recovery finalizes the upgrade. A copied `unformed` file can form a blank cluster again.
- With fewer than 8 other hosts, a stripe takes a fourth node in maintenance.
- A deletion during a node's first reconciliation may mark its disk as an old copy for 7 days.
- An interrupted `node remove --force` can leave nodes retired.
- Without a spare host, a disk that fails only reads fails every job that takes over 1 s.
- Seen once: with 5 of 14 small disks replaced, retained sources filled a cluster that was a quarter full, and writes fell
  from 51 to 9 MiB/s.
- Seen once among mixed releases: storage nodes that were cut from the leader stayed down for 75 s.
- Deleting a dirty bitmap's base may give `EIO`.
- A relay in another PID namespace than QEMU identifies no process, so it may store no displacement.
- Pinned segments, held snapshots and runs can outgrow a message.

## Simulation

These seeds fail at commit 769a0e2, and have not been analyzed. Any change redraws the schedules, so they replay only there.

| Symptom | Seeds |
|---|---|
| Four fragments stay missing unreported; probably the delayed edit that is fixed | 5209283 |
| A recovery stays unfinished | 5207550, 7016808 |

In seed 7016808 a client keeps the identity of a cluster on blank disks. In 5207550 a shard never leaves `STATE_AWAITING_GROUPS`.

The fault `late_messages` did not find the late open or the late map load in 400 seeds of the unfixed code. With
`requests_after_takeover`, 1 of 500 found the first. The injector loses no metadata disk among substitutes outside the last round,
and no oracle requires progress during a tolerated fault.

Seed 535 mounted old metadata disks although no commit had been answered since their copy. That fault now requires one.
The ledger also records references from edits and reference lists, so it implies no commit. The seed was not replayed.

