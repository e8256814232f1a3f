# A paused attempt changed a later object of the same name

- **Found by:** a model testing volume management.
- **Symptom:** An API node that was paused in a rollback resumed after the client's retry had
  succeeded elsewhere, and rolled back a new volume of that name in another shard.
- **Cause:** Each attempt of a key resolved the names anew, and only the first shard knew the
  identifier. The audit found the same for snapshots, attachments, schedules and groups, and that an
  attempt could apply after another had answered with an error.
- **Fix:** All attempts share the request index of the first. Objects record the index at which they
  got their name, and a request does not see later ones. A repeated attempt that fails closes its
  prefix in every group before it answers.
- **Failed attempt:** A command without a key first reserved its index just before the change. One
  that stalled in its checks still deleted a later volume, so deletions, rollbacks and detaches
  reserve it before their first lookup.
- **Test:** `RepeatedRequestsTest.PausedAttemptDoesNot*` and
  `CommandThatStallsAfterItsLookupKeepsLaterVolume`.
- **Cost:** 16 bytes for each snapshot and 32 for each volume, in format version 3. A detach or a
  forced attach that races with another attach may get 409. A repeated attempt needs every shard to
  answer with an error.
