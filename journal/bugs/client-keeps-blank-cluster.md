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

## A larger cluster with volumes

If an operator [formed](blank-cluster.md) the larger cluster and also created a volume in it, a client stayed until it restarted.

- **Fix:** A known storage node no longer counts if a cluster that has had a volume has a running node at its address. Two clusters
  on the same hosts so displace each other, whichever is larger. A cluster on a minority of the hosts still gets no client of the other.
- **Cost:** A client now also follows a smaller cluster that an operator has formed and used on most of its hosts, as it did one of equal size.
  It cannot tell that from the return of the original disks.
- **Tests:** `ClientsReturnFromALargerClusterWithVolumes`, which was an expected failure, and `ClientsRefuseAClusterWithVolumesOnAMinorityOfTheirNodes`.
