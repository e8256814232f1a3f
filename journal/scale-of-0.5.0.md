# The scale of 0.5.0, on separate machines

## Questions that one machine cannot answer

On one machine, all nodes share one disk and 32 cores, so no storage node is slower than another, and a few gateways use all of the CPU time.

1. **100 machines, before this release's work on speed.** [0.4.0](scale-of-0.4.0.md) kept 30% of its rate in steady cleaning, and its storage nodes then cost five times as much.
   A change of their checkpoints was never measured. Which role limits the rate, and in which functions?
2. **100 machines, after that work.** Does 70% of the rate remain? Do the checks pass through power losses and a flapping rack, without a write of over 2 s?
3. **The most machines that are available, up to 1,000.** Do those answers hold with 40,000 volumes, and does `check` pass within 60 s?
