# A claim's age omitted its wait for another guest

Found by a model testing the fixes for delayed writes.

**Symptom.** A first write that was 9 s old replaced a later acknowledged write.

**Cause.** The relay measured the age from the acquisition of its write lock, which another guest's claim had held.

**Fix.** It measures from the start of the write.

**Tests.** `test_claim_age_includes_the_wait_for_another_guest`.
