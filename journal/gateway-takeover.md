# Restart and failover of a gateway

## Problem

A gateway that restarted within 0.9 s stalled its guests for 3.8 s, and a failover of 1,000 volumes took 3.3 s.
Both waited for the dead process's read lease of 3 s. The shard cannot tell a dead process from a paused or
partitioned one, which may still serve reads.

## Proving that the predecessor has exited

| Evidence | Why or why not |
|---|---|
| The new process has the same name | Two processes can be started with one configuration, on two machines. |
| The leader saw the connection close, or a member's connection is refused | A firewall or a reset by a proxy looks the same. |
| The new process could bind the same RPC address | The address can move to another machine, or resolve differently. |
| A file lock | A gateway has no data directory, and a locked file can be deleted. |
| An abstract socket, with the boot identifier and the network namespace's cookie (chosen) | The kernel releases it only when the process exits. |

Each renewal names the lock and a nonce of the process. The leader keeps them in memory, so the format is
unchanged. It lists the sessions with the same lock and another nonce, and the new process closes them.

The leader must not close them by itself: a delayed renewal of the dead process would close its successor's
session. A process that receives the list is running, so everything on it is older. After a reboot, in a new
network namespace, or if the leader changed after the exit, the gateway waits for the lease.

## Failover

Another machine has no such proof, so the lease is now 0.8 s, renewed every 150 ms. The price is that reads stall
once a shard is silent for 0.42 to 0.57 s, where they had 1.7 to 2.2 s. Writes stall at once in either case.

A member used to wait up to 1 s for a connection to the dead holder, and then 100 ms more, before it asked the
shard again. It now asks while it connects, and the leader delays a request in the last 150 ms until the expiry.
A relay retried its connection after up to 1 s, and now does so after 150 ms.

## Measurements

In the simulator, the stalls had been 2,046 ms for a restart and 2,662 ms for a killed member. A move already took
under 50 ms there.

On real processes, a read and a write completed 44, 58 and 54 ms after a restarted gateway began to listen. With a
lease of 1 s, `bench/features --parts clones` failed 1,000 volumes over in 1.69 s, on 9 cores that also ran its
1,000 client threads, so the lease was shortened again. It then took 1.54 s, of which the same clients need
0.86 s for a planned move.

## The wait after a stall of the shard

A shard that has stalled for longer than a lease cannot tell a dead holder from one whose renewal is about to arrive, so it waits 400 ms more. An attempt shortened that
grace period, in the simulator. The last column pauses the holder with the metadata nodes, as on a shared machine, and resumes it 30, 100, 200 or 300 ms after them.

| Grace period | Takeover from a dead holder | A running holder loses its connections |
|---|---|---|
| 400 ms | 560 ms | Never |
| 150 ms | 308 ms | Not run |
| 50 ms | 208 ms | At 200 and 300 ms |
| 0 | 159 ms | Even without a pause of its own |

The test's bound of 250 ms needs under 100 ms. That would trade 0.35 s after two faults for I/O errors of direct clients after one, so the period stays.
