# The baseline

The tag `baseline` is commit `064978fa2fc39a0c697ee40a1e9444df4223473f`, an early version that runs the
main job from start to finish with no wrong read. Later versions are measured against it. It has no
`scripts/build`:

```sh
cmake --preset release && cmake --build build/release --target caldera
bench/main-job --rate 50000 --warmup 45 --duration 60
```

Three runs on an otherwise idle VM with 32 AMD EPYC vCPUs, alternating with commit 17a4c59, whose figures
are in [docs/performance.md](../docs/performance.md#the-main-job):

| At 50,000 ops/s offered | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Operations a second | 46,317 | 46,721 | 46,748 |
| Write p50, p99 and maximum, ms | 115, 10,335, 10,766 | 65, 11,274, 12,223 | 62, 7,785, 8,705 |
| Read p50 and p99, ms | 7.8, 10,335 | 2.7, 11,274 | 2.8, 7,718 |
| Operations for each server core second | 7,559 | 7,578 | 6,956 |
| CPU for each operation: storage, gateway, metadata, worker, us | 58, 48, 13, 14 | 57, 48, 14, 14 | 62, 52, 15, 15 |
| Disk and network bytes for each written byte | 3.70, 5.64 | 3.82, 5.62 | 3.88, 5.97 |
| Messages and durable disk writes for each operation | 0.74, 0.09 | 0.79, 0.12 | 0.94, 0.14 |

| Median of three runs | Baseline | 028fc4e | 17a4c59 |
|---|---|---|---|
| Write p99, ms | 10,335 | 23 | 15.3 |
| Operations for each server core second | 7,559 | 7,138 | 8,552 |
| Disk bytes for each written byte | 3.82 | 3.11 | 2.84 |

028fc4e ran on another VM of the same type, where the baseline's median was 7,571 operations for each core second.

The write p99 has fallen from seconds to milliseconds, mostly through
[pauses in background I/O](background-io.md), and the disk bytes by a quarter. **A core serves only 13% more
operations.** The baseline's stalls make its batches large, and so cheap.
