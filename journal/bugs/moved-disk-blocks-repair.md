# A drain never ended if a moved disk excluded the spare host

Suspected by a model reading the placement code, and reproduced with 13 and 14 nodes: `node drain --wait` stayed at "1 fragments left to move".

**Cause.** A moved disk keeps its HostId, so it excludes the nodes of two hosts from its stripes. The guards accept a drain if any stripe
fits, but a repair kept the other 10 fragments in place. The planner also counts hosts only, so a job could have more targets than
nodes, and then stored none.

**Fix.** If no target has a working node, the worker completes the matching of HostIds and hosts with the other fragments as exchangeable.
It moves the last fragment of that path, which keeps the stripe valid and shortens the path. The shard then plans the repair again.
A job with too few nodes stores the targets that have one.

**Test.** `test_moved_disk_repair.py`.

**Cost.** One more fragment is copied for each such chunk, and each repair chooses one more node.

A model testing this fix showed that after two simultaneous failures, the second fragment went to a down node, which failed both.
Such a fragment is now left to the next job (`test_moved_disk_double_failure.py`).
