# A recovery from a backup takes its layouts from a replica that it rejects

Found by a model testing the fixes of the recovery commands.

**Symptom.** metadata-3 replaced metadata-0 before the backup. Then all metadata disks were lost, except for a copy from before the
replacement. `force-quorum --backup` took the state from the backup, but made the dead metadata-0 a member again, and gave metadata-3
no replica. No data is lost, and `metadata replace` can be repeated.

**Cause.** `ClusterSurveyor::merge_summaries()` treated the newest replica's layouts as current unless their generation precedes the
backup's. `choose_source()` also rejects an older replica of the same generation.

**Fix.** The survey asks the same question as `choose_source()`: if the newest replica of the cluster group lacks the backup's state, the
backup's layouts stay. Comparing `layout_version` was rejected, because the versions of two histories are not comparable.

**Cost.** The command loads the backup's cluster group once more.

**Test.** `test_recovery_from_a_backup_uses_its_layouts`, which was an expected failure.
