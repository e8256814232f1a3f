# `backup create` ignored SIGTERM without a quorum

- **Found by:** a model testing backups and upgrades.
- **Symptom:** It ran until its timeout of 5 minutes.
- **Cause:** The lookup of the snapshot preceded the interruptible part.
- **Fix:** The whole export of a snapshot is interruptible. Steps that change the cluster, such as the creation of a
  temporary snapshot or volume, still run to their end unless a second signal arrives, because the cleanup must know
  their outcome.
- **Test:** `test_output_files.py::test_signal_ends_a_backup_without_a_quorum`, which fails without the fix.
