# Earlier swaps of disks defeated the retained sources

Found by a model testing the fix of [early releases](early-source-release.md). In both cases a chunk had 7
fragments after four original disks returned.

| Cause | Fix |
|---|---|
| Below 15% of free space, a source with any 4 fragments on unconfirmed disks was released, although one was a real replacement. | It is released only if it has a fragment on each unconfirmed disk of its chunk. |
| A disk that had registered before the present one counted as the original, also if it was a file left below a mount point. | Every change of a node's disk is a substitution. |

**Test.** `test_repeated_disk_swaps.py`. Both cases failed before the fix.

**Cost.** A returned original is unconfirmed for 7 days too, [unless it is still referenced](retention-costs.md). Fewer sources are released without `accept_data_loss`.

**What remains.** Copies of a disk share its identifier. For them, only the first retention in a map tells
older sources from newer ones, so a second swap within 7 days is not protected below 15% of free space.
