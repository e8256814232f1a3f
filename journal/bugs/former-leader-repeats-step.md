# A former leader's late step changed a volume again

- **Found by:** a model trying other testers' leads.
- **Symptom:** A restored volume went back to the trash in its shard alone, where no command reached
  it. The audit found that a refused deletion could likewise succeed after a detach.
- **Cause:** Only the shard's cache of responses protected renames and deletions.
- **Fix:** The steps carry the identifier of their operation, and a volume accepts each at most once
  and in order. They cannot use expiry, because an operation must finish however long its shard was
  unreachable.
- **Test:** `RepeatedRequestsTest.FormerLeaderDoesNot*`.
- **Cost:** 8 bytes for each volume, in format version 3.
