# A domain that has reconnected for a flush gets EPERM for a much later first write

**Closed** by the [ownership lock](../relay-restarts.md): see `test_write_during_a_kill_of_the_relay_completes`.
The rest describes release 0.3.0.

Open. **Found by** a model testing the fixes of the relay's guest records, of which it is a regression. They stay, because without
them a stale write replaced an acknowledged one.

**Symptom.** After a relay's restart, `virsh suspend` and `resume` made a domain reconnect. Another client then wrote, and the domain's
first write was refused 3 s after that.

**Cause.** The relay cannot tell this domain from a paused one that will resend a failed write, so it dates the write to the reconnection.

**Untried fix.** Ask libvirt whether the domain runs.

**Test.** `known_issues/test_flush_before_first_write.py`.
