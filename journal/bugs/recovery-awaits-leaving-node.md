# A forced quorum during a replacement never finished

Found by a model testing the metadata of release 0.2.0, on real processes.

The reconciliation waited until every running node of a layout had joined the new generation. No leader adds a
leaving node, and that node left the layout only once the dead ones had joined.

A replica cannot lead once its node has seen a layout of a later generation, and its report says so. The
reconciliation no longer waits for a leaving replica in that state, or for an empty one. This has no cost.

The test is in `tests/integration/test_recovery_of_changed_layouts.py`.
