# A write verified the fragments of an earlier one

Found by simulation seed 247, with the fix for [resent writes](shared-write-applied-twice.md).

**Symptom.** A gateway failed an assertion while it copied blocks outside a write's range.

**Cause.** A write that was fenced during an unanswered commit kept its `unverified_location`, and the next write reused that memory.
This became fatal once a rewrite took its range from that location.

**Fix.** Completing a write clears the field.

**Test.** That seed at this commit. There is no scripted test.
