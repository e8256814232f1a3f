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

## Guests that do not write

| Trigger | Cause | Fix |
|---|---|---|
| The guest has been idle since a gateway restart or a move. | Its relay reconnected only at the next request. | It reconnects at once. The guard waits until the gateway has run for 2 s. |
| The guest has not written since its migration. | Only the writing client counted. | A relay's guest that is not displaced counts, once any client has written. Its version query identifies it. |
| The same without a relay | Its connection looks like a reader's. | A writable connection counts if it was open while another instance owned or wrote the volume. Only the gateway's memory has that. |
| `relay remove` after a SIGKILL of the relay | Only open connections counted. | The relay's file records which processes were connected. One that still runs needs `--force`. |
| A reader of a shared volume or of a snapshot needed `--force`. | Such an attachment has only client 0, which counted as the writer. | That rule applies only to exclusive attachments. |

The test is `tests/integration/test_guards_of_idle_guests.py`. Cost: a reader through a relay now needs `--force` on a volume that has been
written. A direct client that has not reconnected, and a guest whose relay is down, remain unknown to every gateway.
