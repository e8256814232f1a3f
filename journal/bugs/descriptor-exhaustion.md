# Incoming connections took all of a node's descriptors

- **Found by:** a model that tried failures reported for other systems.
- **Symptom:** NBD connections kept a gateway from reaching storage nodes, so its other guests stalled. Idle
  connections made a metadata node exit when it had to grow its file.
- **Cause:** The limits on accepted connections ignored `RLIMIT_NOFILE`.
- **Fix:** No listener accepts a connection into the highest quarter of the descriptors.
- **Test:** `test_process_resources.py`, whose two descriptor tests fail with release 0.2.0.
- **Cost:** Three system calls for each accepted connection.
