# A client stays with a larger cluster on blank disks

- **Found by:** seed 7016808 of the simulation, at commit 769a0e2.
- **Symptom:** After `force-quorum`, the client and two gateways refused every view of the recovered cluster.
- **Cause:** A client follows the view of another cluster only if that has at least as many storage nodes. Repeated blank
  storage disks gave a cluster on blank metadata disks 14, and the real one had 12.
- **Not fixed:** A formation now [needs an operator's request](bug-blank-cluster.md), and a restart of the client ends it. Following
  any cluster with 11 nodes would also end it, but weakens the guard. A client could instead remember the clusters that it has left.
- **Test:** None.
