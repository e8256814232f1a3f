# `backup create` printed a name that the repository lacked

**Found by** a model that tested the commands.

**Symptom.** After `vm@s` was backed up and `vm` renamed, `backup create vm2@s` printed "Backed up vm2@s", but only `vm@s` could be restored.

**Cause.** The command finds the existing backup by its identifiers, and printed its own argument.

**Fix.** The text and the JSON name the stored backup.

**Test.** `test_each_retained_backup_restores_in_a_new_cluster`.
