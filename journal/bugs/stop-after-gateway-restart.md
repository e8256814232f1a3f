# `safe-to-stop` approved just after a gateway's restart

Found by a model testing the clients.

**Symptom.** With 12 storage hosts and a cut link from a gateway to one of them, `safe-to-stop` approved another host after that gateway's
restart, and writes stalled. `status` also named no problem while no worker reached the storage nodes.

**Cause.** An empty `unreachable_nodes` in a heartbeat meant both "all reachable" and "not tested yet". Workers tested no link.

**Fix.** The list contains `kCompleteLinkReportMarker`, which is no node's identifier, once the first round of pings has a result for each
node. From format version 3, the guards of a stop, a maintenance and a drain wait for the marker of each running gateway, and refuse to
remove a storage node without it. That also covers a new cluster leader. Workers run the same monitor, and `status` names their failed
links.

**Rejected.** A leader that keeps the previous process's list loses it in an election, which a rolling restart causes.

**Cost.** The first round sends 50 pings a second. After a gateway's start, the guards wait 20 ms for each storage node, and about 12 s more
with a cut link. `status` does not wait, so it omits the link for that time. The guards ignore the workers' links.

**Tests.** `RestartOfAGatewayDoesNotHideItsCutLink` and `StatusNamesTheCutLinkOfAWorker`.
