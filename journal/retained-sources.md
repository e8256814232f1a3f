# Retained sources

## Problem

While more than 3 nodes ran on blank disks or old copies, any job could move acknowledged data onto them
and release its source. The data was lost when the original disks returned. Three commits postponed
some of these jobs. They missed buffer pressure, run pages, flattening, repair and the end of the 10
minutes. They also made 7 of 20,000 seeds wait for a destage that waited for them.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Destage without copying, and pin the segments. | Redundancy never returns if the old copies stay. |
| Keep the map from before the first edit, and revert to it. | It needs every later entry, or overwritten blocks return. A revert also gives up the later writes. |
| Read from that map if a block's version is old enough. | A destage raises the versions of its entries. |
| Record the source of each block of an endangered chunk. | Chosen. The map stays authoritative, so a lost overwrite fails and is never stale. |

The hook is in `ChunkWriter` and in `is_garbage`, so no edit command knows of it. On a healthy cluster it
costs 11 lookups in the view for each chunk, and one call to the shard for each failed read of a chunk.

- Run pages have no source, and a lost page hides older runs too. The shard stores them.
- A restarted node serves before any view shows the restart, so its reply to a put carries the flag.
- A chunk inherits all sources of its sources. With only the oldest, a second substitution would depend
  on a copy that the first may have destroyed.
- Under sustained writes the journal would fill the cluster with sources that are on the substitutes
  themselves. Their versions tell them from older data, and they go first.

## When to release

Nothing distinguishes a replacement from a disk that is about to be swapped back, so some limit is
needed. Up to 3 hosts cannot lose a stripe, and keep the 10 minutes. More get 7 days. Placement still
avoids such disks for only 10 minutes, because 8 other hosts would otherwise fill up first.
The cluster group logs the time. At first only the view held it, which a restart of all metadata nodes lost.

## Format version 1

At first only the leader's memory held the table there. With 5 of 11 nodes on blank disks, a restart of the
metadata nodes or `finalize-upgrade` then lost acknowledged blocks when the original disks returned. The
commands are now wrapped, and the checkpoint has the table in a field that 0.1.0 skips. After a return to 0.1.0 the
replicas' tables may differ. That is harmless, because no map edit reads them.
The time of a substitution is logged at that version too: without it, the sources lasted only 15 s after the restart.

## Results

Seeds 1 to 400 retained sources 3,544 times, fell back to them in 2,588 reads, and released older ones
for space 10 times. None failed.

## Not covered

- An old copy that lacks no referenced fragment looks like a restart. The return of the other disk is
  then an ordinary old disk.
- The ledger excuses a block whose copy was in a destroyed row. So the random runs find wrong data, leaks
  and stalls, and only `retained_sources_test.cc` finds a source that was not retained.
