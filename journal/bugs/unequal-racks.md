# Unequal racks stalled writes at half full, and lost the tolerance of a rack

**Found by** a model testing the limits.

**Symptom.** With racks of 33, 11, 11, 10 and 10 nodes, writes took 13 to 16 s, and over 1,000 chunks had more than 3 fragments in one rack.

**Cause.** The free share counted the large rack's space, so cleaning stayed idle while the others filled with garbage.

**Fix.** [One measure of space](../one-measure-of-space.md). The longest write then took 0.2 s, and no chunk was exposed.

**What remains.** Under a saturating load on 24 simulated disks of 32 MiB, 30 chunks still needed spreading, against 201. Data beyond 95% of what the racks
hold is exposed as before, after a warning.

**Tests.** `HostSpacesTest`, `UnevenSpaceTest`, `UnequalRacksTest`, and `test_overwrites_continue_on_unequal_racks`.
