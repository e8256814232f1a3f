# The first request with a key gets 410 while its volumes move

Found by a model testing the fixes for release 0.5.0, on real processes.

**Symptom.** `POST /v1/snapshots` with several `volumes` and a new `Idempotency-Key` fails with `outcome_unknown` during `volume move --shard`: 14 of 980 requests
in 12 moves of 64 volumes. It succeeds without a key, and in release 0.4.0. Cinder's group snapshots use this request.

**Cause.** `resolve_new_snapshots` refuses volumes whose move began after the key was recorded, also in the only attempt. Its lookup waits for one batch of a move, and
the next batch begins meanwhile.

**Status.** Open. The test is `known_issues/test_first_keyed_request_during_move.py`.
