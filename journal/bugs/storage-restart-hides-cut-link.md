# A storage node's restart hid its cut link from `safe-to-stop`

**Found by** a model testing the fixes of the guards.

**Symptom.** With 12 hosts and a gateway cut from one, that host was rebooted. `safe-to-stop` then approved another, and writes stalled.

**Cause.** A gateway forgot a failed link once the node counted as down.

**Fix.** It reports the link until a ping succeeds, or the node is drained or replaced.

A node that was down at the gateway's start also counted as tested. The report now lists such nodes after its marker, the gateway pings them when they return,
and the guards wait while one of them is up. Reporting them as unreachable would have lowered the health after each start. The commands of 0.4.0 read them so, and therefore the list needs format 5.

**Test.** `test_reboot_does_not_hide_a_cut_link`.
