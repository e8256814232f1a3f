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

With witnessed writes and confirmed reads, by the same method:

| Commit | Operations for each core-second | Write p50 / p99, ms | Read p50 / p99, ms |
|---|---|---|---|
| 769a0e2 (0.2.0) | 14,891 | 7.2 / 2,013 | 0.88 / 1,879 |
| | 14,214 | 8.4 / 23 | 1.06 / 8.5 |
| | 15,695 | 6.9 / 12 | 0.74 / 6.8 |
| 9088b04 | 10,894 | 9.4 / 440 | 2.56 / 130 |
| | 10,432 | 10.6 / 41 | 3.05 / 16 |
| | 10,833 | 9.7 / 17 | 2.72 / 7.2 |

The median falls by 27%. The second pair waited for the host's CPUs. For each operation, the metadata nodes take 23 µs instead of 9,
and the storage nodes 37 instead of 28. Messages rise from 0.46 to 0.86, and durable disk writes from 0.13 to 0.21. An earlier
version, 08749c3, cost only 16%, but had a read p50 of 6.1 ms.

With write records and the leader's check of commits:

| Commit | Operations for each core-second | Write p50 / p99, ms | Read p50 / p99, ms | Steal time, cores |
|---|---|---|---|---|
| 769a0e2 (0.2.0) | 15,361 | 6.8 / 38 | 0.72 / 7.3 | 0 |
| | 13,688 | 8.8 / 1,544 | 1.10 / 1,191 | 0.02 |
| | 12,866 | 9.3 / 323 | 1.47 / 191 | 2.05 |
| 9eb451b | 11,154 | 9.0 / 15 | 2.49 / 7.0 | 0.01 |
| | 9,977 | 14.3 / 5,167 | 4.16 / 5,302 | 2.45 |
| | 10,845 | 10.1 / 34 | 2.95 / 11 | 0.57 |

The median falls by 21%, and the first pair, which was undisturbed, by 27%.
