# `guest resize` misjudged a waiting destination

Found by a model testing [the guard](resize-during-migration.md).

| Symptom | Cause | Fix |
|---|---|---|
| After a crash of the destination's host, the command was refused for 15 minutes. | The unacknowledged reply to its version query suspended TCP keepalives, so the connection stayed open. | A guest counts only for 60 s after its last query. |
| The command succeeded if the source had not written since its own migration. The next destination then got `EIO` in the new range. | Only the recorded writer had successors. | Every URI that is not displaced has them. |

**Cost.** A destination whose relay is paused for over 60 s does not prevent the resize.

**Tests.** `RelayClaimTest.SilentRelayIsNoSuccessor`, `test_resize_of_a_guest_that_has_not_written_is_refused_while_a_destination_waits`.
