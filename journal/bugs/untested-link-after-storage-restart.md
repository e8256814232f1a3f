# The guards trust the links to a storage node that has just started

**Found by** a model that tested [the fix for a gateway's start](storage-restart-hides-cut-link.md). It is open, and no fix was tried.

**Symptom.** With 15 hosts in 5 racks, `cluster restart` restarted a rack, which returned behind a firewall rule that blocked the gateway.
The next rack got its permit, and a write stalled for over 15 s. With 12 hosts, `safe-to-stop` approved another host for 13 s after such
a return, and for 18 s after a node behind a known cut had started on a blank disk.

**Cause.** `StorageLinkMonitor` reports a link as untested only if its node was in the gateway's first round. A node that returns or joins later counts as
reachable until its turn has come and it has failed its pings for 10 s.

**Test.** `known_issues/test_links_after_restart.py`.
