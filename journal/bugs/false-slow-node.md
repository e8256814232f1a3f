# Pauses of its peers made a metadata node count as slow

Found by a model fixing the NBD server, when a change redrew the schedule of a unit test.

**Symptom.** `PausesOfItsPeersMakeNoNodeSlow` failed: `status` blamed a healthy node. It had run with 2 seeds, and failed with 22 of 60.

**Cause.** A node compares its pings with those of a peer, but the two measurements do not start together. A pause of most nodes that
ended in between gave only the peer a fast ping.

**Fix.** A node does not become slow for its links if it or the peer was paused for an election timeout, or if the peer's weighted round trip
exceeds 100 ms. Excluding only a paused peer left 13 of 60 seeds failing. Now 120 of 120 pass.

**Cost.** Slow links are not detected while most nodes have them.

**Test.** That test, now with 12 seeds.
