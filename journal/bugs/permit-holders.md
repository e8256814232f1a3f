# Operators ended each other's stop permits

**Found by** models that tested the operator's commands.

| Symptom | Cause | Fix |
|---|---|---|
| `maintenance end` ended another operator's permit. | All had the ID 0. | The ID derives from the login name and the host, or from the API token. `--force` ends all. |
| A host that joined a reserved rack had no permit. | A permit did not record its selection. | A flag in the ID marks a rack's permit, which a node inherits if all others of the rack have it. |
| A killed `cluster restart` blocked the run with `--from`. | Its permit had a random ID, like that of a running one. | The ID derives from a lock that the kernel releases. The next run on that machine gets the same ID, and so continues the permit. |
| A `cluster restart` that spanned `finalize-upgrade` ended the permits that others had taken since. | It released permit 0, and from format version 5 that ID ends all. | It then ends the permits of an operator who holds none, which removes only permit 0 and abandoned ones. |

Counting the permits, so that each end removes one, needs no identity. It was rejected: a repeated reservation, which extends a permit, would need two ends.

**What remains.** Operators who share an account are one holder: `known_issues/test_stop_permit_holders.py`. Another machine cannot tell a killed run from a running one.

**Tests.** `tests/integration/test_permit_holders.py`, `OperatorEndsOwnAndUnheldPermitsOfTheNamedNodes`, `ReleaseOfAPermitFromBeforeTheFinalizationKeepsLaterPermits`.
