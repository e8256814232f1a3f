# A client stayed with a larger cluster on blank disks

- **Found by:** seed 7016808 of the simulation, at commit 769a0e2.
- **Symptom:** After `force-quorum`, the client and two gateways refused every view of the recovered cluster.
- **Cause:** A client followed the view of another cluster only if that had at least as many storage nodes. Repeated blank
  storage disks gave a cluster on blank metadata disks 14, and the real one had 12.
- **Fix:** A view says whether its cluster has ever had a volume. A client leaves a cluster that has not for one that has,
  whatever their sizes.
- **Rejected:** Following any cluster with 11 nodes weakens the guard. Remembering earlier clusters does not help a client
  that started on the blank one.
- **Tests:** `BlankClusterTest.ClientsReturnFromALargerClusterWithoutVolumes` fails without the fix.
  `ClientsRefuseASmallerClusterWithoutVolumes` checks that the guard remains.
- **Cost:** One field of the view, which earlier releases ignore.

## What remains

If an operator [forms](blank-cluster.md) the larger cluster and also creates a volume in it, a client cannot tell which
cluster is the real one, and stays until it restarts. `BlankClusterTest.KnownIssueOfALargerClusterWithVolumes` shows it.
