# Each new shard leader restarted the repair delay

**Found by** simulation seed 9502794 at 203bbba.

**Symptom.** With one storage node down and a metadata node in a restart loop, no chunk was repaired.

**Cause.** The shard returned to that node, its preferred leader, after 30 s, and lost it again. Each leader counted the
repair delay, also 30 s, from its own election.

**Fix.** Every replica records since when the view has shown a node as down, and a new leader starts with those times.

**Test.** `RepairDelayTest.RepairStartsWhileThePreferredLeaderKeepsCrashing`.

**Cost.** Each replica of a shard passes over the storage nodes once for each view.
