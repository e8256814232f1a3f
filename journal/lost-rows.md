# Containing a lost row

## Problem

In 0.1.0 a node deleted a fragment with one bad row, and readers accepted or rejected whole fragments.
Four bit flips in four different rows destroyed a chunk. Keeping the fragments and decoding by row fixes
that. It leaves the row that really has four bad cells: it failed every repair, destage and relocation
that met it, so the rest of the chunk stayed degraded and the tail could not shrink.

"Lost" is never final. A node that lacks a fragment may be running on an old copy of its disk, a read
error may be transient, and a replaced disk may return. So nothing may be released on that verdict.

## Options

These were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| Repair the fragments with a marker in the lost row | The replaced fragments become garbage, and a returning disk deletes the cell that would have completed the row. |
| A map entry of a kind "lost" | The same, for the whole chunk or segment. |
| Keep old and new fragments in the chunk's record | Every user of a placement would need to handle several fragments for one index. |
| Turn the segment of a lost block into a chunk record | A chunk has one range as its owner, and a segment spans ranges. |
| Leave the lost entries as they are, and copy everything else out | Chosen. |

Compaction already decides when an object has no live entry, under snapshots and clones. So overwriting,
discarding and deleting clear a loss with no further rule, and a returning disk needs none either. The
price is space: the old chunk stays whole beside the copies. The new durable state is one flag in a
chunk, and a list of pinned segments in a range.

A lost leaf of a run has no entries to keep. The scanner yields placeholders for all that the leaf may
have mapped. If newer entries hide every placeholder, the merge proceeds. Otherwise only the newer runs
are merged. A page that changes between lost and readable moves the window boundaries, which would
misalign the relocator's two passes, so the merger compares the checksums of its windows.

## What went wrong

- The relocator copied a recovered journal block, and left the kind of its entry unchanged.
  `LostJournalBlockIsDestagedAndRecoversWhenItsCellsReturn` found that.
- The node's fast path for one foreground range skipped the search for readable sectors. The first tests
  read single blocks, which never need it.
- Three bad cells and one dead node make a row unavailable, not lost, and blocked as much as a loss had.
  Such a row is now contained too. Four dead nodes without damage are an outage, and work waits.

## A lost leaf

The group of entries after a lost leaf may have had newer versions in that leaf. The scanner at first assumed so whenever the
group was older than its run. The merge then needed those blocks overwritten, although they read and `check` did not list them.
It now asks the run's index, as a lookup does (`ScanOfALostLeafYieldsNoUnknownBlockThatALookupFinds`).

## Open

A lost block that a volume or snapshot still shows stops its flattening, and the drain of a node with one of its cells. Going
on would release the cells that a returning disk could complete.
