# The baseline

The tag `baseline` is commit `064978fa2fc39a0c697ee40a1e9444df4223473f`, an early version that runs the
main job from start to finish with no wrong read. Later versions are measured against it. It has no
`scripts/build`:

```sh
cmake --preset release && cmake --build build/release --target caldera
bench/main-job --rate 50000 --warmup 45 --duration 60
```

Three runs on an otherwise idle VM with 32 AMD EPYC vCPUs, alternating with commit d457545, whose figures
are in [speed-of-0.1.0.md](speed-of-0.1.0.md#the-main-job):

| At 50,000 ops/s offered | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Operations a second | 47,218 | 46,530 | 49,936 |
| Write p50, p99 and maximum, ms | 79, 8,254, 8,714 | 33, 3,725, 5,398 | 65, 7,248, 8,004 |
| Read p50 and p99, ms | 5.5, 8,187 | 1.1, 3,657 | 2.8, 7,248 |
| Operations for each server core second | 6,980 | 6,935 | 7,650 |
| CPU for each operation: storage, gateway, metadata, worker, us | 65, 51, 13, 13 | 62, 52, 16, 15 | 57, 48, 13, 13 |
| Disk and network bytes for each written byte | 3.81, 6.01 | 3.97, 5.97 | 3.84, 5.68 |
| Messages and durable disk writes for each operation | 1.14, 0.13 | 0.95, 0.15 | 0.83, 0.12 |

| Median of three runs | Baseline | 028fc4e | 17a4c59 | d457545 |
|---|---|---|---|---|
| Write p99, ms | 7,248 | 23 | 15.3 | 20.4 |
| Operations for each server core second | 6,980 | 7,138 | 8,552 | 8,297 |
| Disk bytes for each written byte | 3.84 | 3.11 | 2.84 | 2.86 |

028fc4e and 17a4c59 ran on other VMs of the same type, where the baseline's medians were 7,571 and 7,559 operations
for each core second. So these runs show no gain of d457545 over 17a4c59.

The write p99 has fallen from seconds to milliseconds, mostly through
[pauses in background I/O](background-io.md), and the disk bytes by a quarter. **A core serves only 19% more
operations.** The baseline's stalls make its batches large, and so cheap.
