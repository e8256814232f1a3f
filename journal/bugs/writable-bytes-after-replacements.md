# `writable_bytes` was too high after disk replacements

Found by a model testing the retained sources. After 6 of 14 disks were replaced, `ENOSPC` came at three quarters of the figure.

**Cause.** For 10 minutes, a stripe takes at most 3 new disks if it can. It then needs all 8 others, which fill first. The figure ignored that.

**Fix.** `status` applies the same rule: 8 other hosts while 8 have space, and then all that remain.

**Test.** `test_replacement_disk_space.py`, and `HostSpacesTest`.

**Not changed.** The space itself. A cluster that fills within those 10 minutes uses 11/14 of it, until rebalancing may use the new disks.
Placement could use more only by putting acknowledged writes on over 3 disks that may be interim, which a return of the originals would lose.
