# A recovery left two volumes with one identifier, and dropped what a working shard held

Found by three models that tested the operator's tools, the moves and the earlier findings of 0.4.0.

**Symptoms.** A volume had moved, and one of its shards was recovered from an earlier state.

| Case | Result |
|---|---|
| The source lacked the move | `vm` and `vm.recovered-1` had one serial number and one chain of backups. A guest started on the older copy, and backups restored a mixture of both. |
| The volume had moved away and back | The older copy made the shard skip the import. The later writes and snapshots were released. |
| The volume was attached before the move | Its URIs start at the recovered shard, which had lost the redirect. The guest failed at the next gateway restart. |
| The volume was in the trash | The suffix made the copy's name invalid, so no command listed or deleted it. |
| The cluster group returned to format version 3 | It skipped the moves, and the moved volume vanished. |

Reading the code for the fix showed four more, which tests then confirmed. Of two lost imports, only one arrived. A volume's return deleted the record of
its export. A second restore from one backup lost the volume, because the first had renamed its pin. A recovery's fence made the destination ignore
an export that a second recovery brought back.

**Cause.** The reconciliation compared names and pins, and left the moves to the rules of normal operation. Those assume that a volume is in one place.

**Fix.** `survey_moves()` lists every copy: the volumes, and the exports that their destinations lack. That of the newest move keeps the identifier. The others are
renumbered where they are, an export in its source, before the exports are sent again. The survey also follows each moved attachment's redirects as a gateway does, and
repairs the first one that is missing. The recovery first activates the highest format of any shard.

Copies from a recovery by 0.4.0 are renumbered once format version 5 is active. That is an operation of the directory, because the name must stay
locked between the shard's change and the directory's. It restores no redirect: a request for the copy would follow it to the other volume.

**Rejected.**

| Option | Reason |
|---|---|
| Renumber in the import | Only the cluster group can allocate an identifier that fits a serial number. |
| Order the copies by `last_operation` | A rename of the older copy raises it. |
| Let a fenced export replace a volume | 0.4.0 may have skipped that import weeks ago, and the volume has been in use since. |
| Always activate format version 5 | The loss of one shard during an upgrade would then wait for the restart of every storage node. |

**Cost.** Two shard commands and one of the cluster group, in format version 5. A recovery in version 4 needs shard leaders of 0.5.0, and activates version 5 if it finds a
copy or a lost redirect. If any volume has ever moved, it lists the volumes two or three more times. A volume that has passed through a lost shard several times
leaves a copy for each pass, and all but the first have unreadable blocks.

**What remains.** Backups that were mixed under 0.4.0 stay so, and later increments may build on them until a full backup. A redirect that 0.4.0 has lost returns only with the next recovery.

**Tests.** `move_recovery_test.cc`, whose tests fail without the fix, except for the one that expects no copy. `test_recovered_copies.py` runs 0.4.0. `move_recovery.pml` has 23,958 states.
