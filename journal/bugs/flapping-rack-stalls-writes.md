# A flapping rack stalled the writes of all gateways

**Found by** a run on [500 machines](../scale-of-0.4.0.md), where writes took 46 s. Models reproduced up to 15 s on one machine.

| Cause | Fix |
|---|---|
| A rack returned nearly empty, and its space stopped the cleaning of the others. | Space counts at most 3 fragments in a rack. |
| Repair took the free space faster than cleaning returned it, and the gateways' shares fell with it. | Beside writes, repair gets a share too. |
| Gateways resent to nodes that were full. | They skip those. |

[One measure of space](../one-measure-of-space.md#runs-with-a-flapping-rack) has the runs. They do not prove which cause gave the 46 s.

**Tests.** `OutageTest.BesideWritesOnlyNinthFragmentsExceedAShareOfTheSpace` and `test_overwrites_continue_beside_a_flapping_rack`.
