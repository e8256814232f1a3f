# `status` tolerated a failure that made data unreadable

**Found by** the simulation, in seed 912006583 of release 0.4.0.

**Symptom.** After the stop of the nodes that `status` tolerated, chunks had 7 fragments.

**Cause.** Two storage nodes listed their references, and reported the missing ones 2 s later. By then all metadata nodes ran on old disks. That history
accepted the reports, and was discarded when the current disks returned. The nodes counted as reconciled until their next pass.

**Fix.** A shard accepts a report only on a confirmed history, as it already did listings and incarnations. With that line, the seed passes on release 0.4.0,
with the same schedule up to the reports.

**Test.** `MissingReportTest.ReportOutlivesATemporaryRollback`.
