# What the safety fixes of 0.5.0 cost the main job

The fixes add work to opens, closes, discards and snapshot reads, and none to a write. These are three alternating runs of
`bench/main-job --rate 50000 --warmup 20 --duration 40` on 32 cores, for 0.4.0 (f1437d60) and for b199ae69. They end before the collapse under cleaning would start.

| Run | Ops/s for each core, 0.4.0 | b199ae69 | Write p99 in ms, 0.4.0 | b199ae69 | Stolen cores, 0.4.0 | b199ae69 |
|---|---|---|---|---|---|---|
| 1 | 12,653 | 12,559 | 15.1 | 13.9 | 0.01 | 0.01 |
| 2 | 13,816 | 12,959 | 30.7 | 12.5 | 0.00 | 0.01 |
| 3 | 12,962 | 14,161 | 35.1 | 449 | 0.76 | 3.12 |

The medians of the rate are equal, so these runs show no cost. The third pair says little about latency, because the VM waited for its host.
