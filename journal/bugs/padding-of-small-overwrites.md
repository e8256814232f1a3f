# Small overwrites fill a cluster with padding

**Found by** a model testing [the fix for small tails](small-tails.md). That fix, 46a197d4, makes an older bug begin earlier.

**Symptom.** Without a fault, 14 disks of 64 MiB held 4 large volumes, and 200 of 64 KiB. Each small one got one or two overwrites of 4 KiB a second.
They then failed with `ENOSPC`, and the idle cluster stayed full, with `dead_bytes` of 0. No data was wrong. Each cell is one run:

| Data, of `writable_bytes` | Gateways | Before that fix | After it |
|---|---|---|---|
| 87% | 4 | Stalls of 9 s | Stalls of 30 s |
| 88% | 4 | Stalls of 6 s | `ENOSPC` |
| 91% | 4 | `ENOSPC` | `ENOSPC` |
| 91% | 1 | Not run | `ENOSPC` |

Disks of 256 MiB or more, whose live limit leaves more space, were not tried.

**Cause**, from the code. When space is low, gateways destage all tails, so each overwrite becomes a chunk of 88 KiB. `is_padding_due` starts that earlier
on several gateways. Compaction merges no fewer than `kMinCoalescedChunkCount` (8) small chunks of a range, so each range can keep 7.

**Open.** A lower count on a full cluster needs a new field in `RelocationPolicy`, and changes to `may_need_compaction` and `is_scan_worthwhile`.

**Test.** `tests/integration/known_issues/test_padding_of_small_overwrites.py`, an expected failure. It fails in the third round of overwrites.
