# A spare node that was down failed the repair of a whole chunk

**Found by** a model, in a simulation, and then by reading `ChunkWriter::replace_fragments`.

**Symptom.** A chunk had one fragment on a node that was down, and a damaged one on a running node. The only spare node was down too. The repair failed,
although the damaged fragment could have been rebuilt in place, and was repeated after 10 s.

**Cause.** A fragment without a working node was omitted only if one with a lower index had found a working node.

**Fix.** A first pass takes only working nodes. Nodes that count as down are tried only if it places no fragment.

**Test.** `ChunkRepairTest.SpareNodeThatIsDownFailsNoFragmentThatHasAWorkingNode`, which failed in one of its two orders without the fix.
