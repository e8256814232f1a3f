# A dead node with retained sources could not be removed

- **Found by:** a model testing the guards of drains.
- **Symptom:** After six disk replacements, the drain of a dead node waited for up to 7 days, and
  `node remove --force` refused it.
- **Cause:** A drain waits for retained sources, and no command could end that wait.
- **Fix:** `node remove --force` retires and removes a draining node that is down and has no
  referenced fragment. The drain itself still waits: a down node may return, and its sources can be
  the only copy once the original disks are back.
- **Test:** `DrainWithSourcesTest.RemovalRequiresForceAndStoppedNode`.
- **Cost:** The RPC method `RemoveNodesWithSources`, which is sent only if a shard reports sources.
