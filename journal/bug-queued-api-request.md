# A queued API request meant the objects at the end of its wait

- **Found by:** a model testing the API against recorded histories.
- **Symptom:** A rollback that waited for one of the 16 operation slots undid the writes of a later attach.
- **Cause:** The idempotency key, which fixes the request's index, was recorded after that wait.
- **Fix:** It is recorded first. One case stays open: if the node reaches no quorum during the whole request, nothing can store the key, and a retry at another node is indistinguishable from a first request. Only a condition from the client, which the API lacks, could tell them apart.
- **Test:** `test_delayed_api_requests.py`, and the expected failure `test_unrecorded_api_key.py`.
