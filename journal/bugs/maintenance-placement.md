# Writes during a maintenance made its nodes unsafe to stop

Found by a model testing the storage nodes. Four empty hosts entered maintenance, new chunks got a fragment on
each, and reads stalled when they stopped.

**Cause.** Placement ignored maintenance.

**Fix.** A stripe takes no node in maintenance once 3 of its nodes are down or in maintenance, unless the
alternative is a node that is down. A journal leaves such a placement. Writers learn of a maintenance with
their next view, so with more than 3 stopped hosts `maintenance start` waits two view intervals, checks again,
and undoes an unsafe start.

**Test.** `test_data_written_during_maintenance_is_readable_without_its_nodes` in `test_drain_guards.py`,
which fails on 0.2.0. `ConstrainedPlacementTest` covers repairs and journals.

**Cost.** Such a start takes about 3 s longer. A stripe can use the free space of only 3 hosts in maintenance.
