# A leader with cut links vacates healthy members

- **Found by:** simulation seed 175 of one build, with 7 replicas, 3 lasting faults and a `vacancy_timeout` of 2 s.
- **Symptom:** Four healthy, connected replicas elected no leader for 129 s, and the term never rose.
- **Cause:** Leader 0 was cut from members 2 and 3, and vacated both. Member 1 was in a restart loop, and the disk of member
  6 then hung. Of the voters 0, 1, 4, 5 and 6, only three were admitted, and a quorum is four. A recovery election waited
  for 6. A trace of the pre-votes showed that every member but 6 granted them to 4 and 5, and that the grants of 2 and 3
  did not count.
- **Wrong guess:** Member 5 had had a damaged disk earlier. It was an admitted voter again before the first lasting fault.
- **Fix:** From half of the vacancy timeout on, the leader loads the report of a silent member each second, directly and through every
  responsive follower. If only the followers get one, the link is cut, and the silence starts again. A member that answers the leader too
  has a stalled disk, and is vacated as before.
- **Cost:** The member stays a voter without receiving entries. After a power loss the election needs its answer, which
  [travels through another member](restart-needs-every-link.md). Followers of release 0.4.0 load no report for the leader.
- **Tests:** `MetadataRestartTest.ALeaderWithCutLinksVacatesNoRunningMember`, `AMemberThatStopsBehindACutLinkIsVacated` and
  `AMemberWithAStalledDiskIsVacated`.

## Options

These were reasoned, not built.

| Option | Verdict |
|---|---|
| Count the votes of vacated members that never restarted | Unsafe. Voters 0, 4 and 5 would commit without 1 and 6, and old copies of those three disks would then fork the log. See [fixed-quorum.md](../fixed-quorum.md). |
| Vacate at most one voter | Two long-dead nodes would make every power loss manual. |
| Transfer leadership before a vacancy | The preferred leader returns. |
| Followers report whose pre-votes they receive | `AppendResponse` has no free field, and a learner sends no pre-vote. |
