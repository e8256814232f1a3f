# One bad sector costs only what was stored there

## Problem

Release 0.1.0 formatted a storage disk after any recovery error, did not start after one failed read, and
dropped the whole log after a damaged batch. A test that damages each page of a populated disk in turn
failed for all kinds of damage: at page 0 for an unreadable sector. Redundancy may add no durable write to
an append, and disks of version 1 must stay readable by 0.1.0.

## Options

These were compared on paper. Only the chosen ones were built.

| Structure | Option | Verdict |
|---|---|---|
| Log | Skip the damaged batch | Not enough. A lost chunk record costs up to 4 MiB, and a lost announcement the rest of the log. It is the last resort. |
| | A parity page in each batch | Doubles the smallest batch, which is the common one at queue depth 1. |
| | A parity page for each 64 pages | 1.6%, but the last 256 KiB are unprotected, and every byte of data is XORed. |
| | The next batch repeats the records without their data | Chosen. The data has 8+3 coding already. Raft records are repeated whole, so metadata disks recover exactly. |
| Checkpoint | Two copies | Doubles its writes and its reserve. |
| | A parity page for each part | Chosen. 1.6% of a part of 256 KiB. The part's checksum finds the page. |
| Version 1 | Locate one inverted bit from the CRC32C | Chosen for storage nodes. Other damage passes for one bit with a probability of size / 2^29, which row and extent checksums make tolerable. Raft has no such second check. |
| Blank check | Read the whole disk | Hours for a large disk. |
| | Both ends, and samples at geometric offsets | Chosen. About 50 MiB at any size. |
| Scrub rate | Remaining bytes over remaining time | Writes ahead of the cursor can prolong a pass without limit. |
| | All bytes over remaining time | Chosen. The rate grows as the deadline nears. |

## Cost

Disk bytes for each byte of segment data, over 500 consecutive appends on the simulated disk. Both
versions made 500 writes.

| Extents in an append | Cells in an extent | Version 1 | Version 2 |
|---|---|---|---|
| 1 | 1 | 8.000 | 8.000 |
| 6 | 1 | 1.333 | 1.333 |
| 7 | 1 | 1.143 | 2.283 |
| 32 | 1 | 1.250 | 1.250 |
| 256 | 1 | 1.094 | 1.187 |
| 1 | 32 | 1.250 | 1.250 |
| 1 | 256 | 1.031 | 1.031 |

A summary takes 20 bytes for each batch, 24 for each append and 40 for each extent. It often fits the
padding, and costs a page when it does not. A smaller append record would shrink it too. An idle log writes
one more page after 100 ms. The Raft log holds each record twice; its speed was not measured.

## Wrong guesses

- The first design corrected one bit in any last batch. A torn batch of 1 MiB would pass for that once in
  512 power losses, so the tail is corrected only within one page.
- Zeros for unreadable sectors would turn a controller failure during recovery into a checkpoint without
  those fragments. A sector counts as unreadable only while a superblock can still be read.
- The first exhaustive test damaged a disk with no log to replay, because the cleaner had written a
  checkpoint on the small disk. The test now asserts that there is one.
- Without the automatic format, 8 of 600 simulation seeds ended with both superblocks damaged by up to 50
  inverted bits. Superblocks now get the same bit correction, and the simulated operator erases the rest.

## Not done

On version 1, the zone of an unreadable announcement could be found by searching the disk for the nonce.
That search may read the whole disk before the node starts, and cannot tell the extents of a fragmented zone.
The [independent check](independent-check-disks.md) added it, and extended the correction of the tail.
