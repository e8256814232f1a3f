# A resumed restart keeps or ends the wrong permit (open)

**Found by** a model that tested the stop permits.

| Symptom | Cause |
|---|---|
| Before the finalization, `cluster restart --from RACK` after a failed run restarts that rack, and is then refused the next one. The command of 0.4.0 continues. | Without a permit ID, `release_stop_permit()` omits the nodes that were in maintenance, also for the failed run's permit, which it has just extended. |
| `cluster restart --from RACK` ends the permit of another restart whose command is running in that rack, and gets one for the next rack. | `ends_other_permits` ends every permit with an ID, and not only the failed run's. |

**Test.** `known_issues/test_resumed_restart.py`.
