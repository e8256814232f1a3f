# Guards counted a moved disk as another host

Found by a model testing the storage nodes. After one of two disks had moved to a twelfth host, `safe-to-stop`
and `node drain` accepted a change that stalled all writes.

**Cause.** A moved disk keeps its HostId, and a stripe needs distinct HostIds and distinct hosts. The guards
counted only hosts. By reading, greedy placement could also fail although a stripe fitted, if it first took a
disk that had moved between two hosts.

**Fix.** `SpreadSelection` completes its choice to a maximum matching of HostIds and hosts. The guards and
`status` count hosts with that class.

**Test.** `test_moved_disk_does_not_count_as_another_host` in `test_drain_guards.py`, which fails on 0.2.0.
`ConstrainedPlacementTest` covers the matching.

**Cost.** The matching runs only when the greedy choice is incomplete.
