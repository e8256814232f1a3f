# The balancer broke three of its rules, and would have moved most volumes of a large cluster

**Found by** a model testing the moves of release 0.4.0, and the last row by a model reading the planner.

| Symptom | Cause | Fix |
|---|---|---|
| It moved and unpinned a volume that an operator was just pinning. | It checked the pin once, and then retried its request for 10 s. | The request is marked as automatic, and the directory refuses it for a pinned volume. A shard's removal had the same race, and uses the same mark. |
| It ignored a volume that was renamed while open. | It looked the volume up by the name that the gateway had opened. | It finds the new name by the identifier, and keeps its cooldowns by identifier. |
| It moved a volume twice in 100 s. | Only the leader's memory held the cooldowns. | A new leader starts them again: for the shard of each volume that has ever moved, and for the gateway of each open volume. |
| With the layout of `docs/sizing.md`, it planned to move 3/4 of the active volumes. | Default attaches give a gateway 4 shards, and the planner allowed 2. | It allows twice what default attaches give, and gathers into that default number. It omits volumes that have failed over, which would otherwise add shards to every gateway when a rack fails. |

With these and the [reservations](unreserved-move.md), moves between shards are on by default again, from format version 5 on.

**Options that were not built.** Storing the time of each move needs a clock that outlasts a leader, and a gateway move does not pass through the cluster group's log.
Attaching a shard's volumes at 2 gateways instead of 4 would leave the existing attachments to be moved.

**Wrong guesses.** Reading the moved volumes in the leader's first round also froze those that an operator had moved in the 5 s before it. Exempting the return to any gateway that had
run for under 10 minutes ended the cooldown in a young cluster. Now the gateway must have started too late for the previous leader to have moved anything off it.

**Cost.** For 10 minutes after an election, a hot gateway is not relieved. With 4 or more gateways, a gateway keeps up to 8 shards. A cluster whose gateways each use more,
such as one with a gateway on each hypervisor and no `--for-gateway`, still moves most active volumes once, as fast as their reservations allow.

**Tests.** `test_balancer_rules.py`, `test_gateway_cooldown_outlasts_a_leader_change`, `MoveStateTest` and `BalancePlannerTest.SizingLayoutCausesNoMove`.
