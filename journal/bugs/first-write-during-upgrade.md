# A guest's first write got EPERM during the upgrade of its gateway

Found by a model testing the upgrade.

**Symptom.** A guest with a new relay first wrote while its gateway restarted from release 0.2.0, before the shard's leader had. It got `EPERM`,
although no other client was running.

**Cause.** The old gateway reports no version, and the old leader no time of the last write. The new gateway then assumed a write at its own open.

**Fix.** The gateway reports that the age is unknown until it has a writer. If the relay's last poll reached release 0.2.0, it then claims without an age.

**Rejected.** Ignoring the time whenever the leader is old would also accept stale writes that the relay's version reveals.

**Cost.** Such a write may overtake one that the old gateway has acknowledged, as it would in release 0.2.0.

**Test.** `test_first_write_during_upgrade.py`.
