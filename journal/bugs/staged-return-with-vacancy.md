# Current disks that return in stages are overwritten while members are vacated

- **Status:** Open. An acknowledged write is lost, and `status` reports the rollback.
- **Found by:** a model testing the [fix for returned disks](returned-disks.md) on real processes.
- **Symptom:** One of 3 members was vacated, and the power failed directly after a write. Both voters started on old disks, and the shard
  halted. Their current disks returned one at a time, each with a restart of both nodes. The shard stayed halted, and the write was gone after
  `force-quorum`. With 7 members, two vacancies and two stages of two disks give the same result.
- **Cause:** A returned replica ignores an unconfirmed leader only if that leader has a quorum without it (`resolve_divergence`). With
  vacancies it has none, so the first stage is overwritten. Those disks then belong to the fork, which overwrites the second stage in the same way.
  The restart clears the rollback mark, which would otherwise protect them. `returned_disks.pml` has no vacancies, and its invariant
  holds only because two other replicas always exist.
- **Workaround:** Put all current disks back before any metadata node starts.
- **Test:** `known_issues/test_staged_return_with_vacancy.py`. Its case `at_once` is the control.
