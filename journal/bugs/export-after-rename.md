# A rename of a volume failed an export, or an increment on its backup

Found by a model testing backups (backup 4). `backup create --base` said that the base's snapshot no longer existed. A rename during
`volume export` also left its temporary snapshot behind.

**Cause.** Each step looked its volume up by name again. Two swaps of names could thus have copied another volume.

**Fix.** The source's name is resolved once, and the base's volume is found by the identifier in its backup file.

**Test.** `test_increment_follows_the_rename_of_its_base_volume`. No test renames a volume during the copy.

**Cost.** An increment asks every shard for its base, and continues when one has it.
