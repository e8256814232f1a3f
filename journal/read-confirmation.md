# Confirming reads in one round trip

A [stopped clock](bugs/stopped-clock.md) must give no stale read, so each reply waits for a message that was sent after its
read arrived. In 0.3.0 that went to the leader, and from there to its followers. The fetch already ran beside it, and a session
already shared one among its volumes. An uncached read at depth 1 still took 0.52 ms, and the main job's median read 3 ms.

All figures are single runs of 4 to 8 s on 10 cores of a shared machine. Trust the counts more than the times.

## Options

| Option | Verdict |
|---|---|
| Ask the leader and 3 followers at the same time | Chosen. The same 8 messages, but 2 hops instead of 4. |
| Let the lease change carry the cost: a takeover must reach a few guard nodes, and a read asks only those | A takeover must succeed while any 3 replicas are down, so there must be 4 guards. Not built. |
| Accept a commit that was sent after the read | A commit includes durable writes, so it ends after a direct round that starts later. It also names only the maps that it changes. Not built. |
| Wait only for commits | It needs no message, but the floor's median read rose from 1.4 to 5.3 ms. Not built. |
| Ask any 4 replicas, which search their logs for a revocation | It avoids the leader, but only that knows whether the witnesses have confirmed the history. Not built. |
| A token bucket for the rounds of volumes that also write | Built, and removed by the commit "Remove the rate limit of read confirmations". See below. |

## The rule

The leader reports its term, and the boot nonces of the followers that count in its quorums. It refuses if the session has a revoked
lease, or if its history is unconfirmed. A follower reports its term and its boot nonce. The gateway evaluates the predicate of the
leader's own read barrier on these. The order of the reports does not matter, because all follow the read's arrival.

The term alone is not enough: followers that restart on old disks are in the old leader's term again.

Anything else falls back to the leader's barrier: an error, a report that is later than 5 ms plus four mean latencies, or a replica
of 0.3.0. So forwarding, hedging and the list of revoked leases exist only once. Once a second, and 100 ms after a failure,
a round asks all replicas, and the first quorum to answer gets the following ones.

`tests/model/read_confirmation.pml` has 3 replicas, 3 terms and 2 restarts: 1 million states in 2 s. With 4 terms it passed too,
with 7 million. Each of its 6 mutations gives a counterexample. Its first versions found two runs that the model now excludes.
In both, a majority of the disks is rolled back, and a recovery election omits a paused leader that was wrongly declared lost:

- The election repeats that leader's term. The real one draws a random term.
- The election has a lower term, and the resumed leader takes over its followers. The leader's own barrier would pass too.

`StoppedLeaderClockTest` fails without the comparison of the terms, and without that of the nonces. Its first version passed without
either: the paused leader found the vote requests in its sockets, and stepped down.

## Results

Uncached 4 KiB reads of one volume at depth 1:

| | p50, ms | Reads a second | Metadata, us | Gateway, us |
|---|---|---|---|---|
| Barrier | 0.52 | 1,877 | 428 | 269 |
| Direct | 0.30 | 3,185 | 229 | 299 |

The main job, while a gateway still had several volume threads, each with a session:

| Operations a second | Variant | Rounds a second | Read p50, ms | Metadata, us for each operation | Gateway, us |
|---|---|---|---|---|---|
| 5,000 | Barrier | | 1.26 | 213 | 133 |
| | Direct | 1,069 | 1.13 | 215 | 156 |
| | Direct, one round in 1.5 ms | 666 | 1.49 | 176 | 146 |
| 25,000 | Barrier | | 3.05 | 34 | 40 |
| | Direct | 2,211 | 2.46 | 41 | 56 |
| | Direct, one round in 1.5 ms | 1,262 | 2.62 | 36 | 58 |
| 50,000 | Barrier | | 4.33 | 20 | 31 |
| | Direct | 2,403 | 3.51 | 21 | 42 |
| | Direct, one round in 1.5 ms | 1,055 | 4.13 | 18 | 33 |

**A wrong guess** was that this would save CPU time under load. A round costs the same, the gateway pays a larger part of it, and
faster rounds are more frequent. Only fewer rounds save time. The token bucket was removed because a busy gateway
reads its client sockets about once a millisecond, which limits the rounds in the same way, and the two delays would add up.

With that pacing and one volume thread, 25,000 operations a second took 900 rounds a second, and 25 us of metadata CPU time for each
operation. The median read took 2.8 ms, of which a round took 0.8 ms, on a gateway that used 0.95 cores. The leader's coalescing
of wakeups is not the cause: without it, a round took as long. **The target of 1.4 ms was not reached there.** Not tried: sending the
round before the thread codes the batch of the same loop iteration. [A later experiment](switches-of-the-main-job.md) tried that, and found that the
coalescing does delay a round.
