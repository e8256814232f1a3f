# A retry answered 404 or 409 for a change that had applied

- **Found by:** a model auditing idempotency keys.
- **Symptom:** A server failed between a change and its response. After a rename, a deletion or
  another attach of the volume, the retry of the key was refused.
- **Cause:** The retry failed its lookup or its checks, and never reached the recorded response.
- **Fix:** When a failed attempt closes its prefix, each group reports whether it has accepted a
  request with it. If so, the operation is replayed without its checks. The closed groups can only
  return recorded responses. If the replay does not reach them, the status is 410.
- **Test:** `ReplayedResponsesTest.Retry*`.
- **Cost:** A repeated attempt that fails makes one more commit in the cluster group, which scans
  its outcomes. It needs format version 3.
