# Returning disks

## Problem

In release 0.1.0 a blank disk retired its predecessor in every shard, and the predecessor came back
under a new identifier that no map named. A guard refused the fourth replacement, but did not count
dead nodes: one dead node and three late mounts lost data with 10 of 11 disks running. A restarted node
also counted as up before it had reported what its disk lacked, so `safe-to-stop` approved stops that
made data unreadable.

## Replacement

| Option | Outcome |
|---|---|
| Count dead nodes in the guard | A node can still die after the third replacement. |
| Refuse a blank disk until its predecessor is rebuilt | With 11 hosts, the rebuild needs that blank disk. |
| A disk owns its identifier, and a name only points to a disk | Chosen. The guard is gone. |

The view shows a replaced disk as draining and down. Placement, repair and destaging already handle
that state, and no shard retires the disk, so nothing has to be reverted when it returns.

Version 1 must apply registrations as 0.1.0 did. There the returning disk gets a new identifier, and
answers reads for a former one if it has the fragment. That is sound because a fragment's name is sent
to one node only.

A read cannot tell an unmounted disk from a destroyed one, and `EIO` aborts a guest's file system, so
it waits by default. `accept_data_loss` now only selects `EIO`, and gives nothing up.

The first version of this change still lost old data in a test: the gateway destaged a degraded segment
from its buffer onto five interim disks, which vanished when the real ones were mounted. A replacement
is therefore provisional for 10 minutes. Placement takes at most 3 such nodes if it can, and while it
cannot, the shard does not ask for the destaging of an unreadable segment. Refusing a fourth would stall
a rolling replacement, and avoiding them altogether would keep repair off the emptiest disks.

A fragment that was rebuilt on the interim disk is garbage on the returning one. Keeping it would need
two names for one fragment, so health names the interim disk instead, until it is rebuilt in turn.

Since a disk may now change its name and address, a copy could displace its running original. The
leader refuses a disk that is up at another address.

## Reconciliation

Reporting an unreconciled node as down in the view would have been the smallest change. But after a
power loss one unavailable shard would then make every node down for all other shards. The flag
therefore lowers only the membership that management commands read. It travels in each heartbeat, so a
new leader starts from "unknown", and a token from the registration keeps a delayed heartbeat of the
previous process from setting it.

A node that restarts and cannot reach the leader keeps its previous state until the timeout, and
`node wait` then succeeded. The commands that approve a stop therefore wait for one further heartbeat
of every node. `status` does not, because metrics poll it.
