# Smaller faults that blocked or falsified a repository

**Found by** models, with a mock S3 server and Ceph's gateway.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A manifest of over 256 MiB made all backups of its volume unreadable. | Only readers had a limit. | They accept 2 GiB, and a backup refuses to commit over 1 GiB. | `OversizedManifestIsNotCommitted` |
| After the loss of the descriptor, one writer with a wrong key locked the repository. | It created the descriptor, which readers trusted. | A manifest decides on the key and the cluster. That also replaces a damaged descriptor, and serves credentials that get 403 for a missing object. | `RefusesAnotherClusterAnotherKeyAndAStoreThatOverwrites`, `ManifestsOutrankADamagedDescriptorAndOneWithAnotherKey` |
| The backup of a half-imported volume stayed. | The import deleted only its snapshots. | Such a volume gets no backup job. | `test_incomplete_import_gets_no_backup` |
| `expire` kept the objects of failed writers, or blocked later backups. | It skipped the next sequence, and its manifest named no cluster. | It commits if that sequence has objects. The name entry precedes the packs. | `ExpiryDeletesTheObjectsOfAFailedBackupAndBlocksNoLaterOne` |
| The sixth concurrent writer failed. | Five attempts | Another writer's commit resets the count. | `TenConcurrentWritersSucceed` |
| `verify` overlooked a missing name entry, and failed for a backup that had just expired. | It used only its first listing. | It checks the entry, and loads the history again. | `MissingNameEntryIsReportedUntilAFullBackup`, `test_verification_skips_a_backup_that_expires_meanwhile` |

Ceph 16 ignores `If-None-Match` in a versioned bucket. Backups still fail there, after [an attempt that was undone](versioned-bucket-refused.md).
