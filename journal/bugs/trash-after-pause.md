# A pause of the metadata nodes ages the trash

Found by a model that read the trash's timer, and confirmed on real processes.

**Symptom.** All metadata nodes are paused for longer than an entry's remaining period. The entry is deleted as soon as they resume, before a restore is possible.
If they are killed for that time, it stays.

**Cause.** `delete_expired_volumes` excludes an interval only if the probe at its end fails. A sleep of 2 s that took much longer counts completely.

**Fix.** Each round counts at most 4 s.

**Test.** `tests/integration/test_trash_after_pause.py`.
