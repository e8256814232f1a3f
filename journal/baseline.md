# The baseline

The tag `baseline` is commit `064978fa2fc39a0c697ee40a1e9444df4223473f`, an early version that runs the
main job from start to finish with no wrong read. Later versions are measured against it. It has no
`scripts/build`:

```sh
cmake --preset release && cmake --build build/release --target caldera
bench/main-job --rate 50000 --warmup 45 --duration 60
```

Three runs on an otherwise idle VM with 32 AMD EPYC vCPUs, alternating with commit 028fc4e, whose figures
are in [docs/performance.md](../docs/performance.md#the-main-job):

| At 50,000 ops/s offered | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Operations a second | 47,506 | 49,969 | 45,626 |
| Write p50, p99 and maximum, ms | 49, 8,858, 10,038 | 52, 6,107, 7,572 | 128, 11,945, 12,381 |
| Read p50 and p99, ms | 2.3, 8,724 | 2.1, 6,174 | 10, 11,945 |
| Operations for each server core second | 7,222 | 7,590 | 7,571 |
| CPU for each operation: storage, gateway, metadata, worker, us | 60, 51, 14, 13 | 57, 49, 13, 13 | 57, 47, 12, 16 |
| Disk and network bytes for each written byte | 3.63, 5.59 | 3.60, 5.57 | 4.00, 6.00 |
| Messages and durable disk writes for each operation | 0.90, 0.13 | 0.84, 0.12 | 0.71, 0.10 |

Since then the write p99 has fallen from seconds to tens of milliseconds, mostly through
[pauses in background I/O](background-io.md), and the disk bytes by a seventh. **The CPU cost has not
fallen**: it is about 5% higher. The baseline's stalls make its batches large, and so cheap.
