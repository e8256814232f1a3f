# The replaced disk of a removed node counted as an outage for ever

Found by a model testing the storage nodes. In a full cluster, overwrites then waited without limit instead of
getting ENOSPC.

**Cause.** A replaced disk was never retired, and counted as absent once no running node had its name.

**Fix.** The cluster leader retires a replaced disk that is down and unneeded once its name is drained or
unused, which includes the records that 0.2.0 left. The absent fraction counts names, not disks.

**Test.** `test_full_cluster_reports_enospc_after_the_removal_of_a_node_with_two_disks` in
`test_drain_guards.py`, which fails on 0.2.0.

**Cost.** The retirement needs format version 3.
