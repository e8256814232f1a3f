# One `volume clone --current` gave clones of different instants

**Found by** a model testing everyday commands of release 0.4.0.

**Symptom.** Of 1,000 clones of a running volume, the first 512 showed write 8, and the others write 11.

**Cause.** The command sent operations of 512 names, and each pinned the version that was current then.

**Fix.** These clones are one operation, whose pins are one command of the shard. A temporary snapshot would also work, but it would be
listed, outlive a killed command, and become the clones' recorded source.

**Cost.** The command takes at most 2,048 names, so that its creations fit into one log entry with the largest labels. That entry delays
the shard's commits up to 4 times as long as one of 512.

**Test.** `current_clone_test.cc`.
