# A storage node in a restart loop was never repaired

- **Found by:** a model testing the storage nodes.
- **Symptom:** The node ran for 60 ms every 2 s, and its fragments stayed missing.
- **Cause:** Each registration counted as a heartbeat, so the node was never silent for 3 s.
- **Fix:** A repeated registration counts as an outage, so the existing flap damping reports the node as down.
- **Test:** `NodeHealthTest.NodeInARestartLoopIsRepaired`, which fails without the fix.
