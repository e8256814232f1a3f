# The volume thread's cache misses

## Problem

The volume thread [was saturated](time-of-the-main-job.md) at 50,000 ops/s, with 18 us for each operation. Its profile was flat, and simple
steps were slow: a splice of a list took 190 ns. Each batch streams about 2 MB through a 1 MiB L2 cache, so every stage of a write finds
its objects evicted, and one miss waits for the previous one.

## Changes

The figures are shares of the thread's samples, in two consecutive profiles on a loaded 32-vCPU VM. The thread's total fell from 18.1 to 16.4 us.

| Change | Before | After |
|---|---|---|
| Coding loads the next block and its cells while it cuts one | 11.2% | 8.1% |
| A commit's result first loads the index entries, the replaced items and the requests of all its writes | 13.8% | 12.5% |
| The block cache has 32 tables, so a rehash moves a small part of it | One pause of 9 ms in 8 s | None seen |

On an idle VM, the gateway took 32 us for each operation afterwards and 33 to 35 before, on another VM. The guess was a quarter of the thread. But most misses are in the
objects of each connection and in the kernel's sockets, whose addresses are not known in advance.

Boost's flat map has no `prefetch()`, so the large tables use Abseil's. Their order is not deterministic, and nothing depends on it.
