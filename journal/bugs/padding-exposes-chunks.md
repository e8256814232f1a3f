# The padding of small chunks exposed data on unequal racks

**Found by** a model that filled unequal racks on real processes.

**Symptom.** Racks of 5, 5, 5 and 2 nodes had disks of 64 MiB. Writes of 256 KiB filled one volume to 90% of `writable_bytes`, without a fault or an overwrite.
`writable_bytes` was then 0, and 31 chunks stayed with over 3 fragments in a rack, although the documented limit is 95%. `status` had warned from 75% on.
Writes of 260 KiB exposed chunks at 83%, and continued at about 4 MiB/s until 95%. Writes of 1 MiB exposed none at 90%.

The padding also takes the reserve for repair. 14 hosts of 1 GiB were filled to 99% of `writable_bytes` with 256 KiB writes, and one stopped. After 90 s,
708 and 828 chunks still lacked a fragment in 2 runs. With 1 MiB writes, none did after 45 s. No test covers this symptom.

**Cause.** A row has a checksum, and a fragment takes whole pages, so one of 32 KiB takes 36 KiB. The live bytes count only blocks. The small rack is therefore full
while `HostSpaces::can_keep_rack_limit` still holds: placement gives up the limit, and the gateway throttles as in a full cluster.

**Fix.** Below the low watermark, compaction coalesces chunks below 640 KiB, so at most 5% of padding remains. Writes
[wait for that](uncounted-garbage-drops-rack-limit.md). Counting the padding as live was rejected on paper: it would end the rack limit at the same fill.

**Test.** `test_chunk_padding.py`.

**Open.** The reserve for repair may be fixed too, because repair lowers the free share to that watermark. That case was not run again on real processes.
Simulated clusters of 12 and 14 disks of 256 MiB, filled by 260 KiB writes, rebuilt a node with and without the fix.
