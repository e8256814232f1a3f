# A stop permit ended without its holder

Found by a model that tested the operator's commands. In the first two cases, two stops were approved, 10 hosts were left, and writes stalled.

| Trigger | Cause | Fix |
|---|---|---|
| `cluster restart` passed a host that another operator had reserved. | A node had one end time, which the restart cleared. | A node has a permit for each ID. Each step of a restart has a random ID, and ends only that. `--from` also ends what a failed restart left on its first rack. |
| A disk was replaced during the maintenance of its host. | The permit was a field of the old disk's record. | A new disk inherits the permits of its name, and those that all nodes of its host have. |
| A metadata node returned with a new name, and no further permit was granted. | The permit stayed with the old name, which the node list omits. | The leader extends each request, and its reports, to all names of an address. |

The first two need format 5. Before that, a restart ends only the maintenance of nodes that had none.

Operators' permits still share ID 0, because `maintenance end` has no argument that could name a holder. It ends all permits of its
nodes. A new host does not inherit its rack's permit. Cost: a restart that is repeated without `--from` does not end the failed run's permit.
[A later fix](permit-holders.md) gave the permits holders, and let a new host inherit them.

The tests are `tests/integration/test_stop_permits.py` and `tests/unit/metadata/stop_permits_test.cc`.
