# A leader with cut links vacates healthy members

- **Status:** Open. Requests wait, and no data is lost.
- **Found by:** simulation seed 175 of one build, with 7 replicas, 3 lasting faults and a `vacancy_timeout` of 2 s.
- **Symptom:** Four healthy, connected replicas elected no leader for 129 s, and the term never rose.
- **Cause:** Leader 0 was cut from members 2 and 3, and vacated both. Member 1 was in a restart loop, and the disk of member
  6 then hung. Of the voters 0, 1, 4, 5 and 6, only three were admitted, and a quorum is four. A recovery election waited
  for 6. A trace of the pre-votes showed that every member but 6 granted them to 4 and 5, and that the grants of 2 and 3
  did not count.
- **Wrong guess:** Member 5 had had a damaged disk earlier. It was an admitted voter again before the first lasting fault.
- **Workaround:** Bring the silent voter back, or declare it lost.
- **Test:** `RaftCutLeader`. `IsReplacedAfterTheVacancyTimeout` is the expected failure. The others show that the same faults
  are tolerated before the vacancies, and that both workarounds end the wait.

## Options

These were reasoned, not built.

| Option | Verdict |
|---|---|
| Count the votes of vacated members that never restarted | Unsafe. Voters 0, 4 and 5 would commit without 1 and 6, and old copies of those three disks would then fork the log. See [fixed-quorum.md](../fixed-quorum.md). |
| Vacate at most one voter | Two long-dead nodes would make every power loss manual. |
| Transfer leadership before a vacancy | Each new leader counts the 20 s again, and the preferred leader returns. |
| Vacate no member that another voter hears | The likely fix. Followers must report whose pre-votes they receive, which changes the wire format. |

## The simulation

The round of lasting faults counts the cut as one failure, so other seeds can fail this way. Counting it as two was
rejected: only three machines are faulty, and the change would hide the bug.
