# The scale of 0.4.0, on separate machines

## Questions that one machine cannot answer

On one machine, all nodes share one disk, one clock and a network without delay, and 32 cores serve at most a few gateways.

1. **100 machines.** With 40 gateways, compaction in its steady state and round trips of milliseconds, which role limits the rate, and
   what do writes wait for? Do the checks pass through power losses and a flapping rack? This is also the base of the ratios to 1,000 machines.
2. **7,650 nodes.** Does the control plane of the real installation survive a cold start, the loss of its leader and a rack's restart?
   Its processes and connections do not fit into one machine's memory.
3. **1,000 machines, only if those pass.** How much of the rate for each machine remains, and do the commands and checks that failed with 0.1.0 pass?

The first two passed. No more than 500 machines were available, so the third question was put to 500.
