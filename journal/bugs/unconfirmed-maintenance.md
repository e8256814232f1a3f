# A failed `maintenance start` silently left the maintenance on

Found by a model testing the clients.

**Symptom.** If the metadata stalled during the confirmation of a maintenance of 4 hosts, the command exited with 1, and the maintenance
stayed on.

**Cause.** `confirm_maintenance` ended the maintenance only after a negative assessment, and not after a failed one.

**Fix.** It tries to end it in both cases. If that fails too, as without a quorum, the error says so and prints the `maintenance end`
command.

**Cost.** Such a failure takes up to 5 s longer.

**Test.** `FailureNamesTheMaintenanceThatItCannotEnd`.
