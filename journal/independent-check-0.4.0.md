# Independent check of release 0.4.0

A model that wrote none of the changes ran this check on real processes: local clusters on a tmpfs, on a shared and busy machine.
They used builds of several commits as the changes arrived, some before their merge. The default failover that two runs used is [unfinished](unfinished-changes.md). The runs were minutes long, and their times are not measurements. The scripts that are not named as files were not kept.

## Promises and runs

| Promise | Run | Result |
|---|---|---|
| P1 to P4 under load | `bench --preset main` at 3,000 ops/s with its read-back, and `promises.check_cluster --other-load` beside it. Storage nodes, leaders, whole quorums and gateways were killed, paused and partitioned, also one way, for up to 13 s. `check --deep` followed. | No violation in two runs, with 57 faults |
| The [rule for writers](../docs/nbd.md#writers), and a revoked client neither reads nor writes | Three volumes with relayed and direct clients repeat migrations, duplicate starts, handovers, reversed handovers and revocations, while read-only clients read and are revoked. Faults also hit relays and their links. Each block's history is checked for a linearization, and for writes that got `EPERM`. | Bugs 2 and 6. No violation in three later runs: pinned, with failover and in a group. |
| No stale read, without a clock | The gateway is stopped together with none, one or three replicas, including the leader. A forced attach, a revocation or a handover follows. They resume with `CLOCK_BOOTTIME` continued from the stop, mostly cut from the others, sometimes beside a fourth replica on an old disk. | In 20 rounds, all 40 requests got `EPERM`. |
| A rollback of all metadata disks is repaired or reported | All metadata disks lose the last one or two writes or discards. Up to 7 storage nodes start late, and the gateways sometimes survive. | Of 31 rounds, 7 replayed the commit. 24 halted, and served once the newer disks returned. No write was lost. |
| A relay's resent shared write applies once | `soak_history.py` with `relay shared`, with and without `group` | No violation |
| Management operations, TLS and full disks | Two rounds of `promises.soak --all-features` | No violation |
| The upgrade from 0.3.0 | The manual's steps, with signals instead of systemd, under the main job through relays of 0.3.0 and the recorded load. Nodes were paused, and a gateway, a storage node and the leaders returned to 0.3.0 once. | No violation, but `volume info` showed bug 3. |
| The fixed quorum | 3 vacancies and 1 failed voter, and 2 and 2, under the recorded load | No write succeeded until the `declare-lost` command that `status` printed. No violation. |
| Incarnations | Five times, three storage disks were rolled back while four replicas were paused. | No violation |
| The reserve for repair | 14 disks of 256 MiB were filled, one node died, and after its repair three more. | `ENOSPC` at 79.0%. Overwrites continued, all data was read, and deletion freed the space. |
| `volume map` | The manual's ext4 steps and a verifying fio in a guest, through 14 resizes and faults of relays, gateways and leaders. Then a handover in each direction. | No error, and `e2fsck` was clean. |

The checker in `promises` does not model two clients of one attachment, handovers or revocations, which is why the second row has its own.

## Bugs

No run lost an acknowledged write or returned a stale read. [Known issues](../README.md#known-issues) lists those that are still open.

| | Bug | Found by | Test |
|---|---|---|---|
| 1 | The waiting writes of a killed direct client were applied if they exceeded 1 MiB, and it became the owner. Its close was behind the unread data. | Reading the limits | `test_dead_waiter.py` |
| 2 | A write got `EPERM` although it was applied, after a relay's restart and a handover. | The recorded history, twice in 180 s | `test_replayed_write.py` |
| 3 | After `finalize-upgrade`, a running owner counted as disconnected. After a gateway restart, a duplicate fenced it. | `volume info` during the upgrade | `test_finalized_owner.py` |
| 4 | The death of a forwarding gateway counted as the crash of a direct owner, which a new client then fenced. | Reading the failover | `test_dead_forwarder.py` |
| 5 | After the revocation of a relay's last URI, a libvirt domain could not start with an earlier one. | Reading the relay | `test_revoked_relay_uris.py` |
| 6 | `relay add` and `relay restart` failed while a relay removed itself. | The random load | The same |
| 7 | The URI of a killed direct waiter is fenced by the owner's next write. | Reading the rule | `test_uri_of_dead_waiter.py` |

A tool's `DISC` on a direct guest's URI releases the guest's lock after a gateway restart. The manual now states that as a limit.
About one in five handovers and revocations under load gave the old owner's last write `EIO` instead of `EPERM`, which is a known issue.

## Replaced tests

The verdicts are from reading, unless a row says that a test was run.

| Change | Verdict |
|---|---|
| `VoterThatLacksTheEntryOfAReplacementIsNotElected` | As strict, together with its new companion, which has the committed entry. |
| `CommitNeedsFourCopiesHoweverManyVotersAreVacant`, `FiveIntactReplicasHaveAQuorumAfterVacancies` | Safety is as strict. Availability is weaker by design: both now require waiting, and the changelog says so. The first also restarts its node on its own disk instead of a blank one. |
| `prepare_forked_history` with 4 old disks | As strict. Three disks have their own tests. |
| `test_three_old_disks_from_a_time_of_vacancies_cause_no_fork` | Stricter. It also requires service, the data and health. |
| `test_rollback_is_reported_once_its_witnesses_start` | Weaker. The stale read that the old test reported is not fixed: it is now a limit of the fault model, and only the later report is checked. |
| `ACommitJustAfterARollbackOfItsDisksDestroysNoBlock`, `LeaderRejectsADelayedEditAfterOldDisksHaveReturned` | As strict or stricter |
| The three replacements of `KnownIssueOfARollbackAfterTheLastVerification` | Weaker for the old case, four rollbacks at the instant of the edit. That is now a limit of the fault model, and the test requires its report and the recovery. |
| `test_write_is_repeated_after_a_failed_verification` | As strict. The removed wait asserted nothing. |
| The tests of attachments, guards, the API, backups and group addresses | As strict as the rule for writers allows. That for the detach guard is stricter. |
| `RepairStartsWhileAllMetadataNodesRestartInTurn` | It is simulated, and allows 60 s instead of 50 s. The old test was run on real processes, and passed. |
| `OutageTest` | As strict at the new threshold. A ninth fragment's space class changed by design. |
| The relay's tests of unidentified guests, records, resizes, frozen guests, full directories and verification | As strict as the rule allows. No counterpart was found for two cases: a relay's kill just after `guest resize`, and `EPERM` for an idle former owner after a gateway restart. Both were run, and passed. |
| `assert_detach_is_refused` | As strict: the exit status is unchanged. |
| `fence_client` | Weaker: it let the owner write without a bound. It now requires that one write fences the waiter. |
| `leave_uncommitted_entry` in steps of 10 ms | As strict. It only searches for the test's precondition, tries every former uptime, and still fails if it finds none. |
| The simulation's excuse for `ENOSPC` | Weaker, and wider than its cause. After one refused append on any node, every `ENOSPC` is excused until full redundancy, also once the workers run again. No check of data is affected. |
| `APowerLossAtTheAcknowledgementLeavesEvidenceOfTheCommit` at format 3 | As strict for that format. Format 4 has the rollback runs above, and its own tests. |

## Not checked

Real power losses, several machines, libvirt migrations, the OpenStack drivers, and `volume map` on real hardware.

## Second check: moves, failover, backups and restarts

Another model that wrote none of these changes checked them in the same way. Most runs used an author's build from just before its merge.
Clients were libnbd and the recorder of `promises`, with relays where a row says so. The S3 server was the tests' Ceph gateway.

| Promise | Run | Result |
|---|---|---|
| P1 to P4 while volumes move between shards | The recorded load with snapshots, clones, rollbacks and forced attaches, beside random moves, removals and additions of shards. 10 rounds had five faults of `promises.soak` each, with 345 moves. 11 rounds had one of its excess faults. | No violation |
| A move changes no volume, snapshot, difference or backup | A reference model of up to four volumes, against 3,000 random steps: writes, resizes, rollbacks, clones, flattenings, the trash, moves, removals, restarts, and backups to files and S3, each restored and compared | No difference |
| A move keeps the attachment | A waiting relay guest, a revoked URI, a read-only client and an attached snapshot through four moves. The balancer beside a schedule of 1 s. | As documented, but bugs 9 and 12 |
| A recovery around a move | `metadata restore` from before a move, and from after a removal. 10 times, `force-quorum` from one of three replicas, which were killed during continuous moves. | Every volume and snapshot was right. Three times an older copy appeared as `NAME.recovered-ID`, as documented. |
| Failover gives no error, stale read or stale write | Three gateways. Exclusive and shared relay guests, read-only observers and a fenced guest. 209 kills, pauses and partitions of up to all gateways, sometimes with a leader, beside 231 commands that move to a gateway and 98 to a shard. | No violation, and no write waited over 8 s. |
| Scheduled backups are right, and the newest never disappears | 38 faults of workers, leaders and the S3 server, beside 192 concurrent `backup create` and `backup expire` commands, some of them killed. One of the two runs also moved the volumes. | 86 restored images equalled their snapshots. Bugs 8 and 11. |
| The restart without absent members, which is [unfinished](unfinished-changes.md) | 10 kills of all nodes under the recorded load. Three metadata nodes, leaders first, stayed dead or returned blank, or two stayed dead beside an old disk. Variants had lagging survivors, three dead storage nodes, or a second kill. | No violation, and no command was needed. These runs missed the halts that the simulation found. |
| The upgrade from 0.3.0 | `cluster restart` by role, the gateways, `relay restart` and the finalization, under a verifying relay guest. Then a gateway's kill, and an incremental backup on a base of 0.3.0. | Bug 10, and a pass after its fix |
| Stop permits | Five concurrent reservations of five metadata nodes, 12 times | Two were granted each time. |
| Tokens, labels, jobs and clones of a volume | Two prefixes, invalid input, and 60 clones under writes | As documented, but all tokens share one namespace of idempotency keys. |
| Shares of the free space | Five gateways under faults, and a fill with eight | No violation, but see below. |
| The storage nodes' log cleaner | 8 rounds of `promises.soak --excess-faults`, before the change of the checkpoints' rate | No violation |

After the last change of the code, these passed again: the upgrade with a failover, a move and a removal, two rounds of moves under faults, 37 faults of
gateways beside moves, and scheduled backups beside moves. So did four kills of all storage nodes of a full cluster under the recorded load.

No run lost an acknowledged write or returned a stale read.

| | Bug | Found by | Test | State |
|---|---|---|---|---|
| 8 | A backup of an older snapshot expired that of a newer one, after a move, a rollback or the newer snapshot's deletion. | Reading the refusal | `test_old_snapshot_does_not_displace_a_newer_backup` | Fixed |
| 9 | After a move, which the balancer makes by default, the volume's `used_bytes` was 0. The manual says to bill that figure. | `volume usage` after a move | `test_used_bytes_follow_a_volume` | Fixed, except for a deleted snapshot, as the manual says |
| 10 | A guest that had run under a relay of 0.3.0 never got failover. The shard took it for a direct client. | The upgrade as typed | `test_inherited_writer_fails_over` | Fixed |
| 11 | After a change of the repository, `backup status` says `ok` although the new one is empty. | Reading the shard's record | `test_status_shows_no_backup_that_the_repository_lacks` | Fixed |
| 12 | A second flattening across shards stores each snapshot in full: 40 snapshots grew from 5.5 to 150 MiB. The automatic flattening of an overwritten volume did not cause it. | Repeating a removal | `test_second_shard_removal.py` | Open |
| 13 | The removal of a shard with 20 clones filled a cluster to 3% free, and its cancellation stopped no copy. Writes continued. | A removal without enough space | `test_cancelled_shard_removal.py` | Open |

The shares cost much on tiny disks. With 14 disks of 96 MiB and shares of 3 s, one writer filled the cluster in 113 s with eight gateways, and in
15 s with two. Twenty small writes to the full cluster took 42 s instead of 3 ms. Each figure is from one run.

| Changed test | Verdict, from reading |
|---|---|
| The forwarded cases whose relays now use an unknown address | As strict: the assertions are unchanged, and the relay cannot avoid the fault. |
| `test_dead_forwarder.py`, `test_revoked_relay_uris.py`, `test_read_behind_resent_write.py`, `test_stable_settings.py` | As strict or stricter. The third waits 300 s instead of 10 s for a read that would hang. |
| `VolumeOperationIsNoMembershipChange`, `RejectsInvalidArguments` | As strict |
| `AReplacedWriteWaitsUntilItsReplacementIsIntact` | As strict as the promise. It no longer fixes the order of two concurrent writes, which NBD leaves open, but still accepts only one value: that of the later acknowledgement. |
| `TheIntervalShrinksAgainWhenWritesAreSlow` | As strict for the changed rule. Its former input has an exact expectation in a new test. |
| `io_pacer_test.cc` | As strict. No expected value has changed. |
| The refusal of an older snapshot in `test_s3_backups.py` | Replaced by the test of bug 8, which checks the data. |
| The simulation's `chain_depth == 0` after a flattening | Weaker: it is skipped for every volume of a seed with moves. No check of data is affected. |
| `ManyGatewaysTest` with a wait of 3 s | Weaker. The assertions are unchanged, but the wait removes the schedule that began to give `ENOSPC`, and no test has that schedule now. |

Not checked: QEMU or libvirt guests during a failover, TLS between gateways, the moves that relieve a hot gateway or shard, a recovery of only one
shard of a move, two clusters on one prefix, a full bucket, the audit log, stored copysets and the repair budget, the OpenStack drivers, new seeds of the
simulation, and the scripts of earlier reproductions. The gateway's prefetching and pacing had no run of their own.
