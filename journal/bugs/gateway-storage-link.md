# A storage node that only the gateways could not reach counted as healthy

- **Found by:** a model testing the self-test of the storage nodes.
- **Symptom:** `status` said `ok`, and `safe-to-stop` approved a stop that stalled all writes.
- **Cause:** Only the metadata nodes tested whether a storage node is reachable.
- **Fix:** Each gateway pings the storage nodes, and its heartbeat lists those that have failed for 10 s. `status` names the
  links. `safe-to-stop`, maintenance and drains evaluate each gateway with its own list. The node stays up in the view, so one
  gateway's bad link starts no repair. A ping needs no disk and has its own connection, so a busy node passes.
- **Test:** Four cases of `NodeHealthTest`.
- **Cost:** Up to 4 pings of 10 KiB a second for each gateway, each with a TLS handshake in a large cluster.
- **Limits:** The list is sent from format version 3 on. A gateway's first thread tests the nodes of its failed requests at once.
  An idle gateway finds a fault within 0.25 s times the node count. The links of workers are not tested.
