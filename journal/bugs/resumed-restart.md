# A resumed restart keeps or ends the wrong permit

**Found by** a model that tested the stop permits.

| Symptom | Cause |
|---|---|
| Before the finalization, `cluster restart --from RACK` after a failed run restarts that rack, and is then refused the next one. The command of 0.4.0 continues. | Without a permit ID, `release_stop_permit()` omits the nodes that were in maintenance, also for the failed run's permit, which it has just extended. |
| `cluster restart --from RACK` ends the permit of another restart whose command is running in that rack, and gets one for the next rack. | `ends_other_permits` ends every permit with an ID, and not only the failed run's. |

**Fix.** Before format 5, a resumed restart ends the maintenance of its first rack, as 0.4.0 does. From format 5, a run that fails marks its
permit as abandoned, and a resumed one ends only such permits. Comparing end times cannot identify the failed run's permit, because the runs may differ in `--timeout`.

**Cost.** A run that is killed cannot mark its permit, and is indistinguishable from a running one. That permit stays until it expires, or until `maintenance end`.

**Test.** `tests/integration/test_resumed_restart.py`, and `StopPermitsTest.EndOfOtherPermitsRemovesOnlyAbandonedOnes`.
