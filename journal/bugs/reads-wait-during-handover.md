# Reads waited while a worker destaged a gateway's tail

- **Found by:** the model that added the [handover](isolated-gateway-journal.md), as a cost of that fix.
- **Symptom:** A gateway reached only 10 of 11 storage hosts. Each handover stopped its volume's reads for up to 6 s, although
  their fragments were reachable.
- **Cause:** A worker destages only a map without a holder, and a read needed the attachment lease.
- **Fix:** After the release, the gateway loads the map again, and reads that view if it has exactly the answered commits. The view
  follows the worker's destages. After each read, the shard must confirm that the attachment exists, and that the map's epoch
  and version are unchanged. Otherwise the read waits for the next lease. No clock and no stored format is involved.
- **Rejected:** Ending the handover at a read. A guest that keeps reading would prevent the repair.
- **Tests:** `HandoverReadTest` and `test_tail_handover.py`.
- **Cost:** One more load of the tail for each handover, and one shard request for each read during it.

## What remains

Reads still wait for the end of the handover under a shard leader of 0.2.0, which cannot confirm the attachment. They also wait if
a commit was applied whose answer the gateway never got, because only an open waits for its witnesses. A new connection waits too.

An attempt let an open wait only for the witnesses that are up, so that a volume opens with under 4 storage hosts. No existing test of the witnesses failed. But the gateway then returned
zeros for a discard that no witness had stored, which a rollback of the metadata would undo unnoticed. `AnOpenAfterAnUnwitnessedDiscardWaitsForFourWitnesses` shows that, and
the wait stays. With so few hosts, only blocks without stored data could be read anyway.
