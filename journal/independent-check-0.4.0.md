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

No run lost an acknowledged write or returned a stale read. [Known issues](../docs/known-issues.md) lists those that are still open.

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
