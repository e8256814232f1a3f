# A detach without `--force` overlooked a connected writer

Found by two models, one testing leads from the code and one testing the tail handover. `volume detach`
succeeded, and the guest's next write got EPERM.

| Trigger | Cause | Fix |
|---|---|---|
| The gateway has released its lease for a tail handover. | The guard skipped volumes without a holder. | It then asks the attachment's gateway, or every member of its group. One that is up and does not answer blocks the detach. |
| The guest has only read since its gateway restarted. | Only a connection that had written counted. | A connection of the stored writing client counts, unless a newer one has written. A shared attachment stores no writers, so after its first holder every connection counts. |

The test is `tests/integration/test_detach_guard.py`.

Cost: a reader that connects with the last writer's URI now needs `--force` while it is connected, because
the gateway cannot distinguish it from that writer. The detach of an unopened volume asks its gateways.
No format changes.

Still open: a relay reconnects only at its guest's next request, so no gateway knows of a guest that has been
idle since the restart. `tests/integration/known_issues/test_guards.py` shows it.
