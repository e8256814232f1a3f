# Map storage

## Problem

4 PB of randomly written blocks need about 7 x 10^11 map entries, so entries live in runs on the
storage nodes and only a root for each run is in the shard. A read may search 8 runs, out of a CPU
budget of 28 us, and a busy volume's runs are replaced about every second.

## Options

Only the chosen one was built. The others were rejected on paper.

| Page encoding | Verdict |
|---|---|
| `MapEntry` records | 48 bytes an entry: 1.2% of the data, in every merge and in every cache. |
| Delta-coded varints, or a general compressor | Small, but a lookup decodes the page, or the cache holds decoded pages 10 times as large. |
| Bit-packed columns, each as offsets from a base or as a dictionary | Chosen. The cache holds pages as they are stored, and a lookup is a binary search in one column. |

A dictionary of whole chunk identifiers was the first idea. A page of an old run names hundreds of
chunks, whose identifiers would fill half of it. Split in two columns, the sessions fit a dictionary
and the sequences are close enough for offsets. Versions fit a dictionary because flattening raises
each one to a retained version.

The index has a row only for leaves in which a group starts, and lookups scan forward. A block with
more versions than a page holds therefore needs no special case.

A miss reads 16 aligned pages, because a new run of a busy volume is soon needed whole, and a message
costs more than the bytes. The cache, not the waiter, owns the read, so a cancelled request does not
fail the others.

## Measurements

Release build, single random blocks in a 256 MiB volume, two retained versions for each run. One run
of a throwaway program on a 32-vCPU VM with a load average of 30, so the times are upper bounds.

| | 2,000 entries, 2 chunks | 200,000 entries, 40,000 chunk identifiers |
|---|---|---|
| Page bytes for each entry, padding and index included | 4.1 | 4.9 |
| Root bytes | 39 | 34 |
| `flatten_entries`, for each input entry | 101 ns | 187 ns |
| Encoding, for each entry | 128 ns | 136 ns |

A cached point lookup through seven small runs and the large one took 1.7 to 1.9 us, against a goal of
1 us. It was not profiled. It parses each run's root and searches it again on every lookup; a filter
for each run would skip most of those searches.
