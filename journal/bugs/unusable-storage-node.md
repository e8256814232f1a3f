# A storage node with a hung disk or a blocked port counted as healthy

- **Found by:** two models, testing the storage nodes and failures reported for other systems.
- **Symptom:** Health stayed `ok`, nothing was repaired, and `safe-to-stop` approved an outage. A disk that failed
  every read got its own rebuilt fragments.
- **Cause:** Liveness was only a small heartbeat that the node sent, whatever the state of its disk and its listener.
- **Fix:** The node tests its disk, asks a metadata node to connect to it, and withholds its heartbeats while a test
  fails. Any replica's success is enough, because pings by the leader alone would make one cut link a failed node. A
  rule that blocks only the gateways needs [their own test](gateway-storage-link.md).
- **First attempt:** A model testing the change showed two gaps. A restarted node counted as up before its first test,
  so a rolling restart went on. And one unreachable metadata node failed every storage node while the others ran 0.2.0.
- **Test:** `NodeHealthTest` and `test_unreachable_storage_node.py`. The hung disk, the unreadable disk, the blocked
  port and dropped large packets were seen to fail without the fix.
- **Cost:** One sector read and 20 KiB of traffic for each node every 10 s.
