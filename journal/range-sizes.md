# Range sizes

## Problem

A destage writes a chunk and a run for each range, and ranges had 64 GiB. With 400 volumes of 2 TiB, the write
buffer gives a destage about 290 blocks, and so 9 for each chunk. Each chunk is padded to whole rows, each fragment
to whole pages, and each run of more than about 40 entries takes 88 KiB for its page.

## Options

Only the first and the last were built.

| Option | Verdict |
|---|---|
| Larger destages: 8,192 blocks instead of 2,048. | Kept, but it misses: see the table. Many volumes share the buffer, and one volume has too many ranges. |
| Chunks that span ranges, with a run for each range. | The 12,800 runs would still take 1.1 GiB for 3 GiB of data, and need a merge for every few dozen blocks. |
| Chunks that span volumes. | The same runs. A chunk would also have owners that are deleted, fenced and compacted independently. |
| A newest level that spans ranges, and a job that distributes it. | It also helps full volumes. But it copies all scattered data once more, which makes 4.1 disk bytes, and hides garbage until then. |
| Splitting a full range in place. | Its chunks hold blocks of both halves, so they need shared ownership or a copy under concurrent destages. |
| Ranges sized by content, narrowed through a child map. | Chosen. |

What must be bounded is the content of a range, which a job merges and a gateway loads, and not its addresses. A
map already stored its own range size. Rollback already continued a volume in a child map, and the shard already
flattened children of hidden versions. So no stored map changes, and no reader knows of narrowing.

- The maximum is 8 TiB, because an entry for a lost page covers a range with a 32-bit count.
- The child keeps the version and the epoch. A gateway resolves an unanswered commit by the version that its next
  lease finds, and would otherwise repeat a write that was applied.
- Narrowing waits for free space of 8 times the old map, whose overwritten blocks only a flattening frees.
- At first it counted in `chain_depth`. 3 of 250 seeds then saw a depth of 1 just after `volume flatten`.

## Results

`bench/production-ratios`, one run each. The first row predates the present cleaning policy.

| Disk bytes for each user byte / raw bytes for each stored byte | 400 volumes of 2 TiB | One of 100 TiB |
|---|---|---|
| Larger destages alone, at scale 0.4 | 7.26 / 3.57 | 25 / 1.93 |
| With wide ranges, at scale 0.4 | 3.78 / 1.47 | 3.63 / 1.40 |
| The same at full scale | **3.53 / 1.44** | **3.17 / 1.40** |
| Target | 4 / 1.6 | 4 |

## Costs and limits

- A volume narrows at most three times. Each time its gateway opens it again, and the old map is later copied once,
  except for [what older snapshots hold](bugs/narrowing-keeps-data.md).
  Narrowing has run only in the simulator, with small ranges.
- A large volume that is also full has narrow ranges, and scattered writes on it still make small chunks. So do
  volumes of several ranges from format version 1.
- Thousands of equally busy volumes on one gateway still get small chunks, from their share of the buffer.
