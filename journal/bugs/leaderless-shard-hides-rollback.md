# Idle groups serve from old disks while a halted shard has no leader (open)

**Found by** simulation seed 22015168 at a91e8557.

**Symptom.** All metadata nodes started on old copies of their disks, and the shard halted. A partition then left it without a leader for 3 s.
After the current disks had returned, `status` still said "The metadata was rolled back", now for the cluster group, and all volumes stalled.

**Cause.** A group that was idle since the copy passes its own check, and waits in `HistoryGuard::wait_for_other_groups` while another one is halted.
`HistorySurvey` gives up on a group after 3 s, so that one without a leader blocks no other. The guard does not remember that this group was halted.
It therefore serves, and the witnesses store a position of the old disks' history, which the current disks lack.

**Fix.** None was tried. The guard could keep waiting for a group that it has seen halted, but its successor would not know of that.
In the test, `metadata force-quorum` on the current disks ends the stall, and the last write survives.

**Test.** `GrownClusterKnownIssueTest.CurrentDisksServeAfterARolledBackShardHadNoLeader`, an expected failure. The cluster recovers by itself if the shard's replicas keep running.
