# A relay restored data that a reader had seen discarded

Found by a model checking client histories.

**Symptom.** A write and a later discard of its block were applied, and their replies were lost. After the relay's reconnection, the block had the data again.

**Cause.** The relay resent both at once, and the gateway committed the discard first.

**Fix.** A modification waits while an earlier one that overlaps it is unanswered.

**Cost.** Overlapping writes through a relay are no longer concurrent. File systems do not send any.

**Test.** `test_relay_does_not_restore_replaced_data`.
