# A drain ignored a node's previous disks

Found by a model testing the operator's tools. Four hosts restarted with an unmounted `data_dir`. `node drain
--wait` and `node remove` succeeded, although their real disks held needed data.

**Cause.** A name meant only its current disk.

**Fix.** A node retires, and is removed, only when no shard needs a replaced disk that had its name, or one of
its host whose name has left that host. `drain-status` sums the disks of a name. `safe-to-stop` counts a
running node that has lost its name as stopped.

**Test.** `test_drain_waits_for_the_previous_disks_of_its_nodes` in `test_drain_guards.py`, which fails on
0.2.0.

**Cost.** The removal of a node with previous disks needs every shard.
