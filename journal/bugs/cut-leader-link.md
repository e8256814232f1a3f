# One cut link to a leader stopped a gateway, repair or commands

- **Found by:** two models, testing recorded histories and the metadata.
- **Symptom:** A gateway that was cut from the cluster group's leader served nothing after a restart. A shard leader
  in that position stopped compaction and repair, and `volume create` timed out.
- **Cause:** Followers forwarded only a gateway's requests to a shard.
- **Fix:** They forward every method of a group's leader, for every role, and check the caller's role first. Off the
  data path they do so only after an attempt has failed, and without suspecting the leader, so a busy leader gets no
  copies and no election. A follower of release 0.2.0 refuses, and the client then sends it the request itself.
- **Test:** `CutLeaderLinkTest`. The start of a gateway and the repair were seen to fail without the fix.
- **First attempt:** After that refusal, the client went on to the next replica. A model testing the change showed that
  it then never reached a lone leader of 0.2.0. `test_rolling_upgrade.py` has that case.
- **Changed tests:** `NodeIsNotUpUntilItHasReconciledWithEveryShard` relied on one cut link to stop a reconciliation, and
  now also cuts the routes through followers. `RequestForwardingTest` now calls with the role of a gateway.
- **Cost:** A node that loses this link counts as down for about 5 s.

## The status

- **Symptom:** `status` advised starting two running metadata nodes. On a host that was cut from a leader it said `unavailable`.
- **Cause:** It took a leader's view of a voter for that node's state. Its queries ended before an attempt had failed, so they
  were never forwarded.
- **Fix:** A voter that sends heartbeats and answers a ping is `cut off`, and the problem names the link. It still does not count
  as up, because `node wait` must not pass a node that a quorum lacks. A query that is unanswered after 0.5 s is also
  forwarded, if the leader answers no ping.
- **Test:** `CutLeaderLinkTest.StatusTellsACutLinkFromAStoppedMetadataNode` and `StatusIsOkOnAHostThatIsCutFromBothLeaders`.
- **Cost:** On such a host, each query of a cut leader takes 0.7 s.
