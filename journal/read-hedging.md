# Read hedges in a busy cluster

## Problem

One winning hedge made a node suspect for 10 ms to 5 s. Each of its reads then cost 8, outside the hedge
budget, which made other nodes late. Dropping the suspicion is no fix: a budget of 2% cannot hedge the
7% of all reads that go to one paused node of 14.

## Steps

`ReadHedgingTest` models nodes that serve one read in 400 us, in virtual time. The figures are the served
share of the peak rate: at an offered 0.8 after sixteen stalls of 20 ms, and at an offered 3.

| Each row adds to the previous ones | 0.8 | Longest read | 3 |
|---|---|---|---|
| 0.1.0's policy | 0.56 | 2,043 ms | 0.37 |
| Probe with the late read itself, and without delay while the cluster is congested | 0.41 | 1,793 ms | 0.30 |
| Avoid a node only if it took twice as long as the slowest node that answered | 0.89, with a backlog | 89 ms | 0.70 |
| Recompute the hedge deadline when it expires | 0.80 | 4 ms | 0.94 |

The first step was expected to suffice, and made things worse. When all 8 reads of a reconstruction are
late, the other 3 are sent too, and the last 3 of 11 equal nodes count as overtaken. The third step
stops hedges whose deadline was computed before the queues grew.

The first step stays for slow disks. The previous probe read nothing, so a slow disk passed it and
delayed reads again. The growing probe delay stays for a node that stalls for 45 ms of every 50, but
applies only if the node is late again within 100 ms. With a paused node, the longest read is 11 ms.

## Real processes

14 storage nodes and the clients on one machine with 32 cores, at a load average of 45 to 83 from other
work. Four volumes of 192 MiB, 4 KiB reads for 5 s, three alternating runs. The benchmark did not
verify the data. "Before" already had reads by row.

| Queue depth of each volume | Before: reads/s | p99, ms | After: reads/s | p99, ms |
|---|---|---|---|---|
| 16 | 35,662; 47,967; 44,005 | 8.8; 7.1; 8.1 | 38,703; 45,091; 42,291 | 8.8; 8.1; 10.0 |
| 512 | 38,701; 42,131; 48,912 | 185; 182; 174 | 71,641; 66,218; 65,925 | 67; 84; 98 |
