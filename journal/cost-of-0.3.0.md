# What the fixes of 0.3.0 cost

`bench/main-job --rate 50000 --warmup 15 --duration 30`, three alternating runs on an otherwise idle VM with 32 AMD EPYC
cores. No run had an error or a wrong read.

| Commit | Operations for each core-second | Write p50 / p99, ms | Read p50 / p99, ms |
|---|---|---|---|
| 769a0e2 (0.2.0) | 15,920 | 6.6 / 172 | 0.71 / 7.8 |
| | 15,429 | 8.1 / 268 | 0.78 / 13 |
| | 15,501 | 6.9 / 12 | 0.76 / 7.0 |
| e13e376 | 14,371 | 7.8 / 646 | 0.93 / 336 |
| | 14,412 | 7.4 / 13 | 0.84 / 7.1 |
| | 13,183 | 8.9 / 19 | 1.15 / 7.9 |

The median falls by 7%. The last run waited 8 s for the host's CPUs, and the p99 varies too much to compare. The cost has not
been attributed to single fixes.
