# A node forgot the fragments beyond the end of a shorter device

**Found by** a model testing operations, on release 0.3.0.

**Symptom.** Eight grown devices appeared once with their former size. Data stayed lost after the size was corrected.

**Cause.** Recovery treated an extent beyond the end as a damaged record, and wrote a checkpoint without it. The general mistake
is a permanent decision that rests on a fault that may end.

**Fix.** The manifest records the disk's size, and a storage node writes a checkpoint when it starts on a larger disk. A node
refuses a smaller one before it writes. A manifest of an earlier release has no size, so any extent beyond the end also causes the
refusal. Such a disk still opens if only free space is missing.

## The same mistake elsewhere

| Code | Finding | Fix |
|---|---|---|
| Metadata log and checkpoint | A zone beyond the end was `kCorrupt`, and a device that failed all reads was `kIo`. Both counted as damage, so the disk was formatted once the other replicas had a quorum. | The node exits. |
| Recovery of both roles | An unreadable sector counted as defective if a superblock was readable. A logical volume that lacks one of its devices passes that test, and lost its log. | The node exits if the sectors 64 and 128 KiB away on one side are unreadable too. |
| Log cleaner | It copied extents without verifying them, so one wrong read replaced intact data. | It leaves an extent with a wrong checksum in its zone. |
| Scrub and reads | They report a fragment, and keep it until a repair has replaced it. | None needed. |

**Rejected.** Refusing a disk after any unreadable sector that costs records would turn one defect into the loss of the disk.

**What remains.** An isolated sector that fails every read of one recovery, about ten, counts as defective. That costs records only in
the cases of [Damaged disks](../../docs/damaged-disks.md#what-one-bad-sector-costs). A permanent defect of over 128 KiB in
the log or the checkpoint now needs an operator.

**Tests.** `TransientFaultTest`, `RaftDiskFaultTest` and `test_block_devices.py`.
