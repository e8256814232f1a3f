# A gateway restart gave a contested lock to a relay's guest

**Found by** a model that compared guests under random faults with the rules in [nbd.md](../../docs/nbd.md#writers).

**Symptom.** A migration's destination without a relay and a duplicate with one both waited after the source had closed. After a gateway restart,
the duplicate wrote, and the destination's write got `EPERM`.

**Cause.** `Ownership::may_take_over` lets the only guest take a contested lock unless `is_rival_connected` finds a direct connection that has sent a write,
so that a dead direct waiter blocks nobody. After a restart, a live one has no such connection until it has resent its write, and the relay reconnects sooner than QEMU.

**Fix.** The guest takes the lock only if the gateway has seen the peer of each direct waiter close its connection.

**Cost.** That is only in the gateway's memory. After a restart, a dead direct waiter keeps the lock contested until a handover, or until its client is withdrawn.
A proxy's reset still looks like a close.

**Tests.** `test_contested_lock_restart.py`, and `NO_HANGUP_CHECK` in `ownership.pml`.
