# Leadership passed to nodes that could not reach the witnesses

Found by a model testing the clients, in two forms.

**Symptoms.**

- A preferred leader was cut from the storage nodes. It gave up its group after 4 s, and got it back after 30 s, so every write
  stalled for 4 s in each period of 35 s.
- Among 1,010 registered nodes, 8 of the cluster group's witnesses died with its leader. While a command was retried, each new leader
  gave up after 7 s. Its successor restarted the node timeout of almost 9 s, so no node counted as down, and all writes hung. That was a
  regression of [the transfer](unwitnessed-commit.md) from a leader that cannot publish.

**Cause.** Both transfers assumed that the successor reaches the witnesses.

**Fix.** The leader first asks the successor to query them (`ProbeWitnesses`). If the witnesses have failed, no node passes, whatever the timeouts.

**What remains.** A node of 0.2.0 is not asked.

**Tests.** `LeadershipReturnsOnlyToANodeThatCanPublish`, `AClusterLeaderStaysUntilFailedWitnessesCountAsDown`.
