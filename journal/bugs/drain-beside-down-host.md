# A drain gives up rack tolerance while another host is down

Found by a model testing the operator's tools of release 0.4.0, on real processes.

**Symptom.** Four racks have 4, 3, 3 and 3 hosts. One host of the second rack is down, and its fragments are rebuilt, so all data
survives any rack failure. The drain of a running host of the third rack is accepted, and moves a fourth fragment of every chunk into
the first rack. After a failure of that rack, the data has 7 fragments. If the dead host is drained first, the same drain is refused.

**Cause.** `DrainCheck::check_racks` counts the hosts and the space of all active nodes, also of those that are down. `check_hosts` and
`check_space` count only the usable ones when a running node is drained.

**Fix.** The drain of a running node must also keep the rack tolerance of the running nodes alone.

**Test.** `tests/integration/test_drain_beside_down_host.py`.
