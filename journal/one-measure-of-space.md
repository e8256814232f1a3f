# One measure of space

## Problem

Three bugs had one cause: [unequal racks](bugs/unequal-racks.md), [a flapping rack](bugs/flapping-rack-stalls-writes.md) and
[one disk of 11 hosts](bugs/one-disk-of-eleven-hosts.md). The free share limited hosts but not racks, and an outage counted nodes.

## The measure

If one fragment of every stripe takes a share of S bytes, a host holds at most S and a rack 3 S. The available space is 11 times the largest S
that fits. `HostSpaces` starts from the sum, fixes the hosts and racks that exceed their shares, and divides the rest again. That is exact, and takes
at most 11 passes over the hosts. It replaces a binary search that only drains used. Its time for 7,650 nodes was not measured.

## Data that exceeds the racks

An upgraded cluster can hold more than its racks allow, and so can one that has just got a small fourth rack, or lost a rack.

| Option | Outcome |
|---|---|
| Always count 3 fragments in a rack | Rejected on paper. Such a cluster has no free space for good, so its overwrites get the throttle's minimum. |
| Lower the live limit to the racks' capacity | Rejected on paper. Clients are promised 88% of the disks, and 14 hosts in 4 racks would hold 83%. A fourth rack of 2 hosts beside 3 of 30 would give `ENOSPC` at 11% full. |
| Count 4 or 5 fragments in a rack, as the data requires | Rejected on paper. Spreading keeps the small racks full, so the measure would stay near 0. |
| Ignore the racks once the live data needs over 95% of their capacity, and warn from 80% | Chosen. Beyond that, the cluster behaves as before, and can lose the tolerance of a rack. |

The cluster group now also sums the live bytes when the used space nears the racks' capacity. Otherwise garbage would count as data, and end the rack limit.

## Cleaning

- **Victims.** A score is weighted by the share of the chunk's fragments outside the racks with unusable space. Treating those racks as absent was rejected on
  paper: a copy uses them too, and with a large rack no chunk under 27% dead would qualify. The weight is at most 1, so a worker of 0.4.0 finds every
  victim that the leader expects. Its own gain was not measured.
- **A few empty nodes.** The measure lets a host take a fragment of every stripe, but copysets give a node at most about 3 times its share. After one host
  joined each of 25 racks, cleaning would stop until all writes went to those. So cleaning also applies that bound. Pacing and `status` do not: they would
  throttle a full cluster that has just been extended. Only unit tests show this case.

## Repair beside writes

A chunk that lacks 2 or 3 fragments is rebuilt after seconds, and had no budget. Without a rack of 20%, workers rebuilt 130 MB/s beside 33 MB/s of writes,
and the free share fell from 7% to 1.2% before cleaning could follow. Repair now gets a share of the available space, as gateways do. Ninth fragments and
one job of each shard are exempt, so writes cannot starve it. With 2% of 5 PB free, the share is 200 GB/s, so it binds only on small disks.

## Runs with a flapping rack

One machine with a load average of 50 to 150, disks in RAM, and verified overwrites of 16 KiB at a fixed rate. Each row is one run.

| Storage nodes, gateways | Rack | Live | MB/s | Partitions | Code | Longest write |
|---|---|---|---|---|---|---|
| 102, 6 | 17% | 57% | 38 (64 KiB) | 3 of 20 s | The measure | 0.6 s; 6 to 15 s with 0.4.0 |
| 150, 16 | 4%, a metadata node, a worker | 68% | 38 | 4 of 10 s | The measure | 0.3 s |
| The same, with a snapshot of all volumes | | 60%, rising | 25 | 4 of 10 s | The measure | 0.6 s |
| 150, 16 | 20%, a metadata node, a worker | 60% | 33 | 3 of 12 s | Also the changes of cleaning above | 4.3 s |
| | | | | | Also repair's share, and gateways skip full nodes | 0.4 s |
| 240, 20 | 8%, a metadata node, a worker, cut node by node | 60% | 28 | 3 of 19 s | 3ceae57f | 0.4 s |
| 150, 16, and one worker at its limit | 4% | 72% | 33 | 2 of 45 s | 8ce6fc97 | 13.4 s |
| | | | | 1 of 45 s | The measure, and no rebalancing beside cleaning | 13.7 s |
| | | | | 1 of 45 s | Repair's share, gateways skip full nodes, [cleaning ahead](cleaning-ahead.md) | **2.1 s** |

`check` took 1.4 to 5.8 s wherever it was timed. The two changes of the fifth row were not measured separately.

In the last run, cleaning idled for 12 s and then burst, because its reserve was capped below what the gateways' shares need. f62a1eca removes that cap, and
the run was not repeated. A fixed rate above what cleaning can sustain without the rack must still queue.

## Rebalancing

Wrong guess: moves oscillate, and cause the imbalance. Without them, nodes were 67% to 91% full, and with them 76% to 91%. They now wait for the view's real
lag, which grows by 1 s for every 64 nodes. After the flaps on 240 nodes, the range was still 40% to 95%, for an unknown reason.

On 100 machines, shard leaders spent 13% of their time on moves that the rules for hosts and racks refused. A sample now ends after 256 refusals. Targets
still ignore racks, so `rebalance start` on unequal ones ends only after its 2 minutes without progress.
