# `metadata replace` waited for the dead node that it replaced

**Found by** a model testing the refusal of a replacement that does not answer, of which it was a regression.

**Symptom.** If the new node answered 3 s late, the command took 30 s, or failed at a shorter `--timeout`.

**Cause.** The second survey waited for all nodes, with the command's timeout.

**Fix.** Each survey takes at most 2 s, and they are repeated for 6 s.

**Test.** `test_second_survey_does_not_wait_for_the_old_node`.
