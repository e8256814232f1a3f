# The space check of a drain accepted drains that did not fit

Found by a model testing the storage nodes, and by one testing the operator's tools. Guests got ENOSPC after a
drain during a rebuild, and after a drain of nodes that were down and returned. A drain in racks of unequal
size ended rack tolerance for good.

**Cause.** The check summed the used space of the current disks, was skipped for nodes that were down, and
limited a stripe's fragments by host but not by rack. The repair planner moved fragments off a running node
until the others were full.

**Fix.** `check_drain` derives the required space from the shards' references. It also checks down nodes that
have fragments, and the capacity with 3 fragments in a rack. A node that reconciles, flaps or has not been
heard before the deadline counts as up. The planner moves nothing while the active nodes cannot hold all data,
and `status` says so.

**Test.** `test_drain_counts_the_data_of_replaced_disks`, `test_drain_of_down_nodes_needs_space` and
`test_drain_needs_space_in_enough_racks` in `test_drain_guards.py`, which fail on 0.2.0.

**Cost.** A drain starts only while every shard answers.
