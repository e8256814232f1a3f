# An interrupted finalization made replicas diverge

- **Found by:** a model testing backups and upgrades.
- **Symptom:** After a power loss during `finalize-upgrade`, a return to 0.1.0 and a second upgrade, replicas aborted
  at every start.
- **Cause:** The cluster group logged the activation as a command of the old version. 0.1.0 opened such a disk and
  ignored the command, so its checkpoints lacked what a replay by 0.2.0 applied.
- **Fix:** The activation carries the new version, as that of a shard does, so a disk is raised before it stores one.
  For logs that 0.2.0 wrote, any command raises the state to the command's version, where an assertion failed before.
- **Test:** `UpgradePowerLossTest.DisksOfTheOldVersionHoldNoActivation` fails at 3 of its 47 instants without the fix.
  `ClusterActivationTest` covers the old logs.
- **Cost:** After an interrupted finalization, the old release refuses the raised disks even if the command was never
  committed.
