# The speed of 0.4.0 so far

All runs alternated with 4030d15, on an otherwise idle 32-vCPU VM. No later commit than ee235f8f has such a measurement, so the
[parallel witnesses](parallel-witnesses.md) and the [paced destages](write-stalls.md) are not in these figures.

## The fixes of the losses

`bench/main-job --rate 50000 --warmup 30 --duration 60` with 0f8269e9, which has no change for speed. The one undisturbed pair shows no cost.

| Three runs each | 4030d15 | 0f8269e9 |
|---|---|---|
| Operations a second for each core | 10,466; 10,834; 10,699 | 8,545; 10,836; 10,157 |
| Write p99, ms | 16.1; 14.8; 13,824 | 31.7; 15.1; 4,899 |
| Steal time, cores | 0.03; 0.01; 4.05 | 0.17; 0.01; 2.42 |

## One volume thread, and direct read confirmations

[Another entry](figures-before-0.5.0.md#the-main-job-before-040) has the medians of ee235f8f. These are its other figures, as 4030d15 / ee235f8f.

| Offered ops/s | 25,000 | 50,000 | 80,000 |
|---|---|---|---|
| Storage, us for each operation | 53.7 / 56.2 | 36.8 / 34.7 | 30.2 / 23.6 |
| Metadata | 32.6 / 32.4 | 22.5 / 15.6 | 16.0 / 8.3 |
| Gateway | 32.4 / 37.7 | 31.7 / 32.4 | 30.9 / 23.8 |
| Messages for each operation | 1.26 / 1.20 | 0.87 / 0.66 | 0.72 / 0.42 |

At 25,000 ops/s the runs ranged from 7,239 to 8,599 and from 7,652 to 8,164 operations for each core. At 50,000, the longest writes
took 115, 712 and 30 ms, against 25, 26 and 53 ms. At 80,000, the write p99 was 2,953, 856 and 352 ms, against 42, 604 and 428 ms.

The targets of 20,000 operations for each core and of a p99 of 10 ms are missed. The gain comes from fewer, larger batches, so it
grows with the rate, and the gateway costs more at a low one.

## A possible regression of the latency

`bench/main-job --rate 50000 --warmup 30 --duration 60` ran three times with ae61d43a, which has all changes. These runs did not
alternate with 4030d15. On another VM, its undisturbed runs above had a write p99 of 15 and 16 ms, so the code or the VM is slower.
The next step is an alternating run, and then one without each of the two later changes.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Operations a second for each core | 11,678 | 11,258 | 11,411 |
| Write p50, p99 and maximum, ms | 11.4, 41.9, 125 | 11.4, 79.7, 392 | 10.5, 35.7, 83.8 |
| Read p50, ms | 3.7 | 4.6 | 4.0 |
| Steal time, cores | 0.02 | 0.01 | 0.01 |
