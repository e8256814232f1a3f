# Retries in an outage filled an empty cluster

- **Found by:** a model checking recorded histories.
- **Symptom:** With 10 reachable hosts, 16 MiB of waiting writes got ENOSPC after 15 to 66 s.
- **Cause:** A placement falls back on nodes that are down, and each retry stored its other fragments under new names
  before it failed.
- **Fix:** A chunk, and each retry of a journal batch, uses a node that is down or has failed a probe only after it
  has answered a new probe. Refusing such nodes outright would stall a gateway whose view is out of date. A cached
  probe result was rejected, because a job that retries less often than the result expires would never run.
- **Test:** `OutageTest.WaitingWriteStoresNothing`. Without the fix, one waiting MiB wrote 1.7 GB in two simulated
  minutes.
- **Cost:** One round trip for each chunk or retry that needs such a node.
