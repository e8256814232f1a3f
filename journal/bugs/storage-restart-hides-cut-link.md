# A storage node's restart hid its cut link from `safe-to-stop`

**Found by** a model testing the fixes of the guards.

**Symptom.** With 12 hosts and a gateway cut from one, that host was rebooted. `safe-to-stop` then approved another, and writes stalled.

**Cause.** A gateway forgot a failed link once the node counted as down.

**Fix.** It reports the link until a ping succeeds, or the node is drained or replaced.

**What remains.** A node that was down at the gateway's start counts as reachable until its turn and 10 s more have passed.

**Test.** `test_reboot_does_not_hide_a_cut_link`, whose case with a restarted gateway is expected to fail.
