# A retry with an idempotency key applied twice after a move between shards

**Found by** two models testing moves and the API of release 0.4.0.

**Symptom.** A repeated handover fenced a running guest, a repeated rollback replaced newer data, and overlapping forced attaches returned a
revoked URI. A retried snapshot of all volumes succeeded without a volume that had moved to a visited shard.

**Cause.** A shard records its own responses, but a retry looked the volume up again, and started at a shard that had never seen the request.

**Fix.** All attempts take the same path. The directory stores each volume's previous shards, and an attempt sends its changes to the shard
that had the volume when the key was recorded. That shard records a refusal together with its redirect. Redirected requests are numbered
for each first shard, because the shards are called concurrently. Both records need format version 5.

The answer is 410 where that path is unknown, or where it would not be the same:

- for snapshots of several volumes that have not stayed together;
- for the repeated snapshot or deletion in all volumes, after any move.

At first only the last two moves were stored, and a retry after them got 410. A move now also keeps each earlier shard that the volume had at the request
index of a key without a response. Such keys are rare, so nearly every volume has one entry. The end of a move scans the 16,384 keys for them.

**What failed.** The first design resolved only the first shard, and took the redirect from the present state. An attempt that pauses after its
lookup then applies again once the volume has returned: `NO_RECORDED_REDIRECT` in `keyed_move.pml`. Moving the responses with the
volume cannot work, since each covers a batch.

**Cost.** Those answers of 410, and a retry after a move needs the previous shard.

**Tests.** `keyed_moves_test.cc`, `keyed_move.pml`.
