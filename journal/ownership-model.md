# Checking the ownership lock

Two checks of [the lock](ownership.md) were written from its description, separately from its code and its tests.

## Spin

`tests/model/ownership.pml` has two guests with relays, one direct client, one block and one gateway. Each instance has one unanswered
request at most, and two connections on which a copy of it can be in transit. One client can be revoked. Writes, reconnections, restarts
and handovers are unbounded, because the history is kept in flags instead of counters.

| Variant | States | Result |
|---|---|---|
| The rule | 1,548,782, with 265 MB | No error, in 22 s on a busy machine |
| `NO_RELEASE_FENCE` | 2,128,303 | A dead guest's `ACQUIRE` fences the next guest |
| `NO_LIVENESS_CHECK` | 74,575 | A dead guest's write replaces a later one |
| The other 8 mutations | Under 5,000 each | An assertion fails |

A first model did not finish. A second kept the lease and the uncommitted write as separate steps, and had 769,000 states at depth 12.
This one makes a transition and its commit one step: `attachment_lease.pml` and `reclamation.pml` cover leases and epochs. It omits the
takeover from a disconnected direct owner, several instances of one client, format version 3 and liveness. The simulation covers those.

**It found one bug,** which the simulation then reproduced in 3 of its first 190 seeds. A handover fences guest A. Its next write is delayed on one connection, and refused on the next. The new owner
writes, a second handover returns the lock to A, and the delayed copy replaces that write. The refusal had not ended the writes of the
older connection, and a relay's connection was exempt from the liveness check. `NO_REPLACEMENT_IF_FENCED` reproduces it.

**What the assertions permit,** because the rule does:

- A running guest's first write that arrives after the owner's last write is applied after the release, even if it was issued earlier.
- A dead direct owner's write that is in transit fences a waiter. A relay's does not.
- A dead guest's `ACQUIRE` that is in transit can take a free lock before its `RELEASE` arrives, and fences the other waiters.
- A dead guest's connection never passes the liveness check. Behind a proxy that acknowledges for it, it can.

## The successor

Both checks assumed that a guest is known from its first write on, and missed [eight bugs](bugs/lock-succession.md). `ownership_succession.pml`
has four guests of two clients, of which one runs the virtual machine. It has no requests in transit, and 144,713 states.
`ownership.pml` now has the same rule for waiters, with 1,274,268 states, and a dead guest's `ACQUIRE` no longer fences in it.

## Simulation

`GuestOperator` runs one owner and one other guest at a time, and tells each `Guest` which replies the lock permits at that step. An
oracle that replayed the lock's transitions would need the order in which the gateway received the requests, and would repeat the code's
mistakes. The operator waits only for replies, so a guest that waits without end fails the run's timeout.

A direct guest's `DISC` can be lost with its connection. The operator then hands over after 3 s, as a person would. The required counters
`guest.release_by_disconnect` and `guest.takeover_by_new_client` show that this fallback is not the only path.

Two failures among seeds 1 to 1,250 were errors of the checks:

- Seed 686 used a URI directly whose relay had owned the volume across a gateway's restart at format version 3. The restarted gateway
  assumes a direct owner, and the relay's guest fences it, as specified. Direct guests now avoid such URIs.
- Seed 766, which has no guests, got `ENOSPC` on disks of 16 MiB. The audit of the status had paused all workers for 29 s under load, so
  nothing was compacted, and five nodes were full. `ENOSPC` is now also excused between that pause and the return to full redundancy,
  if a storage node has refused an append for lack of space since the pause began.
