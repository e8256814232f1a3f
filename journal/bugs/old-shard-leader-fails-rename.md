# A waiting rename timed out under a shard leader of 0.2.0

- **Found by:** a model testing [the fix of blocked commands](changes-that-await-witnesses.md) among mixed releases.
- **Symptom:** A rename that waited for witnesses timed out although the storage nodes had returned.
- **Cause:** A node of 0.2.0 had taken over the shard, and lacks `WaitForWitnesses`.
- **Fix:** The cluster leader then gets a history claim through an empty `FindGarbage`, which succeeds only if the shard's history includes the position. It sends the claim to the witnesses, and answers once 4 have stored it. A leader of 0.1.0 has no claim, and no disk of its format stores a position, so nothing is awaited.
- **Rejected:** Ignoring the error, or comparing positions, would acknowledge a change that a rollback has undone.
- **Test:** `test_waiting_rename_ends_under_an_old_shard_leader`.
- **Cost:** A shard of 0.2.0 that has lost the position halts as rolled back, and `status` names its first witness as the evidence.
