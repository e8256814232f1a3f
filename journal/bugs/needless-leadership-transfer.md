# A shard changed its leader when most storage nodes failed, and discards hung

- **Found by:** a full test run on a loaded machine.
- **Symptom:** `test_discard_succeeds_with_three_storage_hosts` timed out once.
- **Cause:** The leader gives up its witnesses after 3 s, which is also when they count as down. If its view came later, it transferred its leadership. The successor needed a confirmation by storage nodes that were dead.
- **Fix:** The leader waits 1 s, loads a view, and transfers only if the witnesses still count as up. A leader that is cut from them is replaced 1 s later.
- **Test:** `LeadershipStaysIfTheWitnessesHaveFailed`.
