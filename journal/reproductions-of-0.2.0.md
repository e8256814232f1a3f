# The reproductions of the bugs of 0.2.0, run against 0.3.0

The models that tested release 0.2.0 left 128 scripts for 126 finds. Each starts real processes, and has a control without its
trigger. The scripts are not in this repository. All were run against commit 176e055b, on 32 cores with a load average of 40 to 200.

| Runs | Total | Pass unchanged | Pass once corrected | Fail as a known issue |
|---|---|---|---|---|
| Lost or wrong data | 44 | 42 | 2 | 0 |
| Crashes, hangs, repair and health | 62 | 59 | 2 | 1 |
| Security, upgrades and tools | 22 | 19 | 1 | 2 |
| Variants of the triggers | 12 | 11 | 1 | 0 |
| Controls | 143 | 139 | 4 | 0 |

The control of the variant `NARROWING=1` was not run. A script that depends on timing could pass because it misses its trigger.
So the 42 of the first row, and the 4 in which a node exits, were also run against 0.2.0 on the loaded machine. All 46 showed their bug.

The 120 scripts that pass unchanged, and 10 of their variants, passed again at cd68fd52.

## Scripts that do not pass unchanged

| Script | Reason | Test in this repository |
|---|---|---|
| `no_quorum_after_vacancies` | [Known issue](bugs/quorum-after-vacancies.md): requests wait. `declare-lost` is now accepted. | `MetadataQuorumTest.PrintedCommandRecoversFromVotersThatFailBeforeVacanciesAreFilled` |
| `upgrade_with_dead_metadata_node` | Known issue: 0.1.0 records no vacancy, so the groups wait for `declare-lost`. The script omits the `cluster wait` with which [the upgrade](../docs/upgrades.md#from-010-or-020) now starts. | `known_issues/test_upgrade.py` |
| `return_after_late_mounts` | Known issue: after the return, 0.1.0 reads the data, but writes stall with 9 usable hosts. | `known_issues/test_upgrade.py` |
| `flatten_commits_unrepaired_chunks` with its variant, `leader_changes_multiply_flattening` | Their setup erases all metadata disks, and blank disks now [form a cluster only on command](bugs/blank-cluster.md). They pass with `cluster form`. | `JobRedundancyTest` |
| `narrowing_keeps_discarded_data`, `narrowing_makes_increment_full` | The same setup and correction. | `PartialFlattenTest` |
| `gateway-descriptors-stall-all-volumes` | It waits for 950 connections with 1,024 descriptors, but the gateway [reserves a quarter](bugs/descriptor-exhaustion.md), and accepts 732. Waiting for 700, it passed 3 of 3 runs, and still fails with 0.2.0. | `test_process_resources.py` |

Two scripts that count as passing unchanged needed a second look:

- `upgrade_commands_under_systemd` first exceeded its 30 s for `cluster wait`, at a load average of 156. In a repetition, the emulated
  guest had no idle time during the wait, and the cluster was ready after 54 s. A third run, unchanged, took 92 s instead of 209 s, and passed.
- `interrupted_finalization_then_return` searches the disks for the activation of format 2, and so never finds that of format 3. A
  corrected copy, with the power loss up to 0.1 s later, found it after each of 10 power losses, and only on disks of version 3.
  `UpgradePowerLossTest.DisksOfTheOldVersionHoldNoActivation` checks the same rule.

## Checked loads under random faults

Six runs of the testers' load, of 3 to 6 minutes, checked every NBD reply. Their faults were kills, pauses, partitions, delayed
messages, power losses, blank and old disks, drains and changes of replicas. No reply was wrong, and five runs passed.

The sixth stalled through a fault of its injector. It copied a metadata disk, replaced that disk twice by a blank one, and restored
the copy during a power loss. The node had thus lost its current disk in the power loss, so the groups
[waited for `declare-lost`](../docs/metadata.md#restarts-and-power-losses), which `status` printed. One of the five passing runs had
the same kinds of fault, and an injector that deletes a copy together with its disk.
