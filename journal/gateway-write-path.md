# A write stays on one gateway thread

This replaced the shared pipeline of [gateway-threads.md](gateway-threads.md). [gateway-volume-thread.md](gateway-volume-thread.md)
has since replaced its threads and their balancer.

## Problem

The gateway took 52 us for each operation of the main job at a quarter of its size, and the floor program 20. A write
passed through about 250 coroutine frames and crossed threads twice. Volumes had fixed threads, so one could be
saturated while the others idled, and the pipeline's thread capped all small writes.

## The path

- An aligned write that need not wait is a reused `BlockWrite`, with no coroutine, allocation or timer of its own.
  Each rare case starts a coroutine, which submits the same object again.
- A batch has one coroutine for its appends and one for its commit. At 400 batches a second they cost nothing
  that is worth a hand-written state machine for hedging.
- Blocks are checksummed, cut and coded in one pass when their batch starts. Cutting them on arrival would fix
  their order, which prevents both fair queuing and one extent for each volume.
- The tail indexes journal blocks in a hash table, and only extents in a B-tree. A range lookup probes each block
  or scans the table, whichever is shorter.
- A batch has at most 256 blocks, not 1,024, and volumes with few waiting blocks go first.

## Threads

| Option | Why or why not |
|---|---|
| Keep the shared pipeline | Two handoffs for each write, a session for each thread, and one thread that caps the gateway. |
| Let any thread send a shared batch | Completions still cross threads, segments and versions need locks, and a hot volume stays stuck. Not built. |
| Independent threads with fixed volumes | Light load would send as many batch streams as there are threads. |
| Independent threads, and volumes that migrate by load (chosen) | A migration stalls one volume for its requests in flight, an open and a load of its tail. |

Migration had been rejected because it must hand over a lease and a tail. It need not: the target thread resumes the
attachment as after the loss of a session, so no new rule protects the data. Only sockets and buffered blocks move.

Wrong guesses about the balancer:

- With other processes on its cores, a thread never slept at 76%, so half of its time in the run queue was counted as
  load ("Count a gateway thread's wait for a core as load"). On nine busy cores that spread the main job over four threads,
  at 42 us for each operation, and their batches lengthened the run queues further. Only CPU time counts again.
- The loads of threads do not add up: each further thread cost about 0.2 cores. A merge now assumes a saving, unless
  the last one had to be undone.
- With idle cores, a thread wakes up for nearly every event, and is half busy at 2,000 ops/s. An estimated 100 us for
  each sleep is therefore subtracted from its CPU time.
- A closed loop leaves gaps. Eight volumes at queue depth 32 stayed on one thread at 77%, so the limit of 88% became 80%.
- Requests had 100 ms to drain. Large reads on a saturated thread took 123 ms, and their volumes stayed there.

## Measurements

All ran on a shared 32-vCPU VM with compilers on most cores, so only CPU times and alternating variants mean much.

The quarter-size main job at 50,000 ops/s took 25 us in the gateway, on two threads. That run also had the new NBD
server and streams, and the old read path and destager. The parts were not measured separately, except for these:

| Variant, in alternating phases of 1 s | Result |
|---|---|
| One wakeup for each append reply, not coalesced | At queue depth 1, 874, 922 and 851 us in the gateway, against 989, 885 and 799. Within the noise. |
| All 11 appends sent at the end of the loop iteration | The same latency. |
| One volume at queue depth 16: a second batch from 4 blocks, not 32 | 5,900, 4,300 and 4,400 writes/s, against 4,700, 4,100 and 4,000. |
| The same: a second batch at twice the size of the first | 5,100 to 6,400 writes/s, with 1.4 to 1.7 durable writes each. Without it, 5,200 to 5,700, with 1.0 to 1.4. |
| The same, and an idle journal waits 200 us for as many blocks as its last batch had | 5,200 to 6,500 writes/s, with 0.9 to 1.0. |

The first writes of a burst used to start a batch of their own. The last row prevents that, which makes the early
second batch useless, so only the wait stayed. "Keep the writes of a burst in one round of appends" has both. A lone
write took 2.9 to 3.3 ms in those conditions, so the depth of 16 now costs no more latency than one write.

With the final balancer, background destaging and the new read path, the job used two threads and 31 us on nine busy cores.

## Failures

- The NBD server passes large writes in slices of 1 MiB, and each became a chunk. A nearly full cluster could then no
  longer repair. The slices of a request now wait for each other, for up to 5 ms each.
- With three commits in flight, one reordering made every later commit overtake a repeated one: about 135 were
  repeated in each 100 ms of the simulator's test. No commit now starts until the repeated ones are resolved. The first
  version of that test only restarted a leader, and also passed without the fix.
