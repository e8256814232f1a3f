# The first request with a key gets 410 while its volumes move

Found by a model testing the fixes for release 0.5.0, on real processes.

**Symptom.** `POST /v1/snapshots` with several `volumes` and a new `Idempotency-Key` fails with `outcome_unknown` during `volume move --shard`: 14 of 980 requests
in 12 moves of 64 volumes. It succeeds without a key, and in release 0.4.0. Cinder's group snapshots use this request.

**Cause.** `resolve_new_snapshots` refuses volumes whose move began after the key was recorded, also in the only attempt. Its lookup waits for one batch of a move, and
the next batch begins meanwhile.

Two moves of one volume between the record and the lookup failed any keyed change in the same way.

**Fix.** An only attempt that gets this result before it has sent a request reserves a new request index, and replaces the key's prefix. The cluster group
accepts that only while no other attempt has begun, so no request with the former prefix exists. It needs format version 5, as the refusal does.

**Rejected.** The first attempt cannot just use the present shards: a retry would compute another path once the remaining volumes have moved too.

**Cost.** Two more calls to the cluster group for each such move.

**Tests.** `test_first_keyed_request_during_move.py`, `keyed_moves_test.cc`.
