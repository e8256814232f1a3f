# After stalled reads, a disk stayed full for good

**Found by** a model that stalled the reads of disks for 8 s under load.

**Symptom.** The node never stored or deleted anything again, also after a restart. Four such nodes stopped the cluster.

**Cause.** The log cleaner waited for a read, and so wrote no checkpoint. Witness records and deletions respected no reserve, and took the space of the next
checkpoint, which alone releases zones.

**Fix.** No record takes a zone that the next checkpoint needs, and witness and scrub records also leave the reserve for deletions. A refusal wakes the
cleaner. The cleaner checks its budget again after a read, and writes its checkpoint also after a failed copy.
A checkpoint beside a waiting copy would only shorten the refusals, which end with the stall, so the cleaner stays one task.

**What remains.** A disk that release 0.4.0 has filled in this way has no space for a checkpoint. Its fragments are readable: drain the node, and erase the disk.

**Test.** `TransientFaultTest.RecordsDuringAStalledReadLeaveSpaceForTheCheckpoint`.
