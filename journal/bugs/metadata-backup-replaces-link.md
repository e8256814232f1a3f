# `metadata backup` replaced a symbolic link

**Found by** a model that tested the commands.

**Symptom.** The link became a regular file, and its target kept the older backup.

**Cause.** The command checked the target, but renamed the new file over the link.

**Fix.** It resolves the link first, and refuses a dangling one, whose file system may be unmounted. A truncated backup lacks the trailer that identifies it,
so it is still refused. The message now names that case, and says to delete the file.

**Test.** `test_metadata_backup_replaces_the_target_of_a_link`.
