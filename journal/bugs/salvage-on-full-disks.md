# In a full cluster, a short outage left a false "Data is lost"

**Found by** a model testing the data path on real processes.

**Symptom.** One disk was replaced while three nodes were down for 20 s, so a destage pinned a journal segment. After their return the
data was readable, but `status` reported a loss, and the missing fragment was not rebuilt.

**Cause.** Only a salvage unpins a segment, and it had the lowest priority for space.

**Fix.** A salvage of only segments uses the reserve for destaging.

**Test.** `test_segment_that_an_outage_has_pinned_is_salvaged`.
