# A queued API request meant the objects at the end of its wait

- **Found by:** a model testing the API against recorded histories.
- **Symptom:** A rollback that waited for one of the 16 operation slots undid the writes of a later attach.
- **Cause:** The idempotency key, which fixes the request's index, was recorded after that wait.
- **Fix:** It is recorded first.
- **Test:** `test_delayed_api_requests.py`, `test_object_ids.py`.

## What remains

If the node reaches no quorum during the whole first request, the retry means the objects that have the names when it
arrives. The promise of 0.2.0 holds: the change applies once, while its client waits, and all later requests get that
response. The stronger rule that a key fixes its objects at its first request does not hold, and cannot.

Let a client send `DELETE /v1/volumes/vm` with key K to node A, which is cut off from all other nodes, and get 503.
Another client replaces `vm` through node B. The first client then retries at B.

| Run | Order | The retry must |
|---|---|---|
| 1 | `vm` is replaced, then K arrives at A | delete the new `vm`, because "the retry finishes the operation" |
| 2 | K arrives at A, then `vm` is replaced | keep the new `vm` |
| 3 | `vm` is replaced, and K was never sent to A | delete the new `vm`, as any first request |

Only A and the client differ between the runs. B and its quorum receive the same messages at the same times, so they act
alike in all three, and one run fails. Waiting for A fails run 3, since a minority of the metadata nodes may be down for good.
The request would have to carry the difference, as the identity of its object or the time of its first attempt. A key is
an arbitrary string, so the API now takes `volume_id` and `snapshot_id`. The server reserves the request's index, and compares
the ID with what the name meant at that index. The operation resolves names at the same index, so no handler changed. The
expected failure became a test that sends the ID, and also checks the retry's status. A request without an ID still means a name.

**Rejected.** A could remember K. If it records K when the partition heals, that is after the replacement in runs 1 and 2
alike. If it refuses K, every retry after a loss of the quorum fails, although no name has changed. Neither helps a retry at B.

## A second look for release 0.5.0

The proof holds for any server: it uses only that B cannot hear from A, and that the retry's bytes equal those of a first request. What
is left is to refuse run 3, and each way to do so refuses valid requests:

| Refuse a new key without an ID | Why not |
|---|---|
| Always, for deletions and rollbacks | Every existing client that sends keys breaks. One that drops its key to get through loses the protection that it has today. |
| While the volume is younger than a timeout | A retry has no time limit, so the bug stays, and creating and deleting a volume in one script fails. |
| While any metadata node is unreachable, or has been since the volume was created | One dead node would block these requests for good. A may also have lost K in a restart, or the request may never have reached it. |

The last case shows that no state of the cluster suffices: a request that was lost on its way to A looks the same to its client.
`known_issues/test_retry_without_id.py` shows the bug.
