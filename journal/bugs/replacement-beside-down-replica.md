# A metadata replacement gave up rack tolerance while another replica was down

Found by a model testing the operator's tools of release 0.4.0, on real processes.

**Symptom.** Four racks have 2, 2, 2 and 1 replicas, and one replica of the second rack is down. The groups survive any rack failure.
`metadata replace` moves the replica of the fourth rack into the first. A failure of that rack then leaves 3 of 7 voters, and writes wait.

**Cause.** `LayoutPlanner::get_rack_limit` allows a minority of all voters in one rack, whether or not the others run.

**Fix.** A replacement, drain or rebalance makes no move after which the running voters lose their tolerance of a rack failure.
The operator first starts or replaces the replica that is down.

**Test.** `test_replacement_beside_down_replica.py`, `LayoutPlannerTest.MoveKeepsTheRackToleranceOfTheRunningReplicas`.
