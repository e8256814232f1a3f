# A confirmed fork forgot its conflict after 256 terms

**Found by** a model reading the code, and reproduced by the test below.

**Symptom.** Old metadata disks were confirmed by witnesses that were as old, and held 256 more elections. A current disk that
returned then was overwritten by a checkpoint, and nothing reported the conflict.

**Cause.** A log kept the first indexes of its last 256 terms. For an older index it could only tell that a term was too high.

**Fix.** From format version 5 on, older terms are merged into ranges. A fork starts with a recovery election, which raises the term by a random
number up to 65,536. A gap above 4 starts a new range, so the fork's range excludes the term that it has replaced.

**Rejected.** Keeping every term grows each checkpoint and report with each change of leader.

**Cost.** About 20 bytes in each checkpoint for each recovery election. One fork in 16,384 draws a gap too small for a range of its own.

**Test.** `RaftRecoveryElection.ConfirmedForkDetectsItsConflictAfterAnyNumberOfTerms`.
