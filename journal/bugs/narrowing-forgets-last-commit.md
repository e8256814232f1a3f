# A narrowing forgot the volume's last commit

**Found by** a model testing the data path, by reading. It was not shown on real processes.

**Symptom.** After a narrowing, an open did not wait for the witnesses of the last write, and reported that write as older than it was.

**Cause.** The new map did not get the time and the log positions of its parent's last commit.

**Fix.** It copies them. No checkpoint or command result contains them, so replicas of two releases do not diverge.

**Test.** `ShardCommitTest.ANarrowingKeepsTheTimeAndPositionOfTheLastCommit`.
