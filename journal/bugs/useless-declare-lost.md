# `status` asked for a `declare-lost` that could not help

**Found by** a model, with seed 21000022 of the simulation at db9b884c.

**Symptom.** Of 7 members, 2 had blank disks and 2 were replacements. After a restart, `status` kept asking for `declare-lost` of the blank ones, and that command timed out.

**Cause.** A further voter had abandoned a fork, so it had its identifier, but an empty log. An election with replacements needs each voter to have a log that the
candidate covers, or to be declared lost. The diagnosis counted that voter as one that may be lost, but never named it, because its disk is intact.

**Fix.** The diagnosis then reports no quorum, and advises `force-quorum`. The election is unchanged. The seed passes with only this change.

**Test.** `ReplacementsCompleteNoMajorityBesideAVoterWithAnEmptyLog`.

**What remains.** Seed 22018088 has the same symptom with 3 members: one disk is erased during a vacancy, and the others run on blank disks in between. The shards recover after `declare-lost`, but the
cluster group does not. Its cause was not analyzed, no fix was tried, and whether `force-quorum` ends it was not checked.
