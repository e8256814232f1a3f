# A gateway resumed on a map without its own commits

**Found by** four seeds of the simulation, and then on real processes by a model testing the metadata.

**Symptom.** The metadata nodes restarted on old disks, of which no witness could tell. The gateway logged
`OUT_OF_ORDER`, opened the volume again, and returned zeros for acknowledged blocks. Health was `ok`.

**Causes.** The gateway treated the rejection as an ordinary loss of its lease. In the seeds, the leader had stopped
within milliseconds of a commit. On real processes it was cut from the storage nodes, and acknowledged writes for 20 s
without telling any witness.

**Fix.**

- Renewals and resumes name the newest version that the gateway has seen committed. A shard that lacks it after a read
  barrier halts. From format version 3 on it logs that, because the gateway forgets it in a restart. The gateway also
  checks each map that it loads, for leaders of 0.2.0.
- A shard also halts if its history lacks the session of a renewal, which the first fix overlooked. The renewal repeats
  the cluster identifier that the shard sent, so a session of blank disks cannot halt the real ones.
- After a cold start, a shard waits up to one read lease for the renewals of its holders. Otherwise it would tell the
  witnesses its forked position first, and the current disks would then count as rolled back.
- A leader commits data only while 4 witnesses have stored a position of its term, and lag by at most 3 s. Otherwise it
  transfers its leadership, and `status` says why.

**Rejected.** With a grace period of 3 s for each leader, leaders that are all cut off would take turns without a bound.

[A later fix](unwitnessed-commit.md) covers writes whose gateway stops too.

**Tests.** `RollbackWitnessesTest`.

**Cost.** After a change of leader, writes wait for one durable write on the witnesses. After a cold start without its
gateways, a shard serves up to 0.8 s later. Writes stall while no metadata node reaches the storage nodes.
