# The lock passed to the wrong guest

Found by three models testing clients, migrations and recorded histories.

| Symptom | Cause |
|---|---|
| The handover that completed a migration let an older, fenced guest of that host write, and fence the migrated one. | A handover unfenced every instance of its client. |
| After two handovers, a relay's resent write replaced the other owner's later write. | The same. The relay never saw the fence. |
| A waiting duplicate got the lock when the source of a migration closed. | A release freed the lock for the next write. |
| A handover did not fence a guest that had not written since its migration. | The shard did not know that guest. |
| A handover in a migration on one host reported success, and changed nothing. | The same. |
| The `ACQUIRE` of a guest that had exited fenced the only running one. | It fenced the waiters like a write. |

The shard learned of a guest at its first write, but a guest runs the virtual machine from the end of its migration.

**Fix** (format version 5). A relay registers each guest when it opens the volume. When the owner closes, the only open guest becomes
the owner. With several, the lock is contested, and writes wait until one remains or an operator decides. A handover selects the only candidate of
its client, fails if there are several, and fences all others. A fenced process stays fenced. In every format, only data fences a waiter,
and a relay keeps each fence that it has seen.

`REGISTER` is a request of its own. As a flag of `IDENTIFY`, a delayed copy would follow the guest's `RELEASE`, and leave a record that nothing removes.

**Rejected.**

| Option | Why |
|---|---|
| Prefer the guest that opened last, or that has not written | A duplicate can start before or during a migration, and either may write first. |
| Count only the connected guests | A gateway's restart, or a keepalive timeout, would decide who writes. |
| Unfence a guest if it is its client's only one | The manual hands over before the replacement starts, so that guest may be the stale one. |
| Count the changes of the owner, and fail a resend after one | Unnecessary once a fence is permanent. |

**Cost.**

- A guest's open and its close each take a Raft round, and each connection one more round trip.
- A guest that a mistaken handover has fenced must restart.
- A destination whose host dies in a migration counts as open. After the next migration or restart, writes wait for a handover, unless
  its client was withdrawn or its host has booted. The cluster cannot tell that case from a cut-off destination and a duplicate.
- A reader on a writable relay can become the owner, and then delays other writers until it closes.

**What failed.** The first version kept the registration of a guest that exited while a relay in another PID namespace was down, and the lock stayed contested
for good. Such a relay now releases an idle guest that has lost its connection, and gives it a new instance. That guest loses a fence that it has not seen.

**What remains.** Before format version 5, a logged handover must apply as in 0.4.0. A client without a relay is unknown until it writes.

**Tests.** `test_lock_succession.py`, `test_resent_write_does_not_replace_a_write_between_two_handovers`, `OwnershipTest`,
`tests/model/ownership_succession.pml`. The simulation's reversed handover expected a relay's guest to write again. It now requires that the guest
stays fenced, and that a new one of its client writes. `DeadDestinationTest` expected the source's URI to write at once after the release, beside a relay's
destination that had lost power. It now requires that this write waits for a handover, which is the third cost above.
