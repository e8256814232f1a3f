# The padding of small chunks exposed data on unequal racks

**Found by** a model that filled unequal racks on real processes.

**Symptom.** Racks of 5, 5, 5 and 2 nodes had disks of 64 MiB. Writes of 256 KiB filled one volume to 90% of `writable_bytes`, without a fault or an overwrite.
`writable_bytes` was then 0, and 31 chunks stayed with over 3 fragments in a rack, although the documented limit is 95%. `status` had warned from 75% on.
Writes of 260 KiB exposed chunks at 83%, and continued at about 4 MiB/s until 95%. Writes of 1 MiB exposed none at 90%.

The padding also takes the reserve for repair. 14 hosts of 1 GiB were filled to 99% of `writable_bytes` with 256 KiB writes, and one stopped. After 90 s,
708 and 828 chunks still lacked a fragment in 2 runs. With 1 MiB writes, none did after 45 s.

**Cause.** A row has a checksum, and a fragment takes whole pages, so one of 32 KiB takes 36 KiB. The live bytes count only blocks. The small rack is therefore full
while `HostSpaces::can_keep_rack_limit` still holds: placement gives up the limit, and the gateway throttles as in a full cluster.

**Fix.** Below the low watermark, and from format version 5, compaction coalesces chunks below 640 KiB, so at most 5% of padding remains. Writes
[wait for that](uncounted-garbage-drops-rack-limit.md). Counting the padding as live was rejected on paper: it would end the rack limit at the same fill.

That also returns the reserve, because repair lowers the free share to that watermark. With 14 disks of 128 MiB, filled to 86%, release 0.4.0 left 2,099 chunks
degraded after 90 s, and this one none after 60 s. The run with disks of 1 GiB now leaves none after 90 s.

**Tests.** `test_chunk_padding.py`, and `SpaceTest.PaddingOfSmallChunksYieldsItsSpaceToRepair`, which leaves 1,089 chunks degraded without the fix.
