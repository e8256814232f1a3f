# Commits of over a second collapse the throughput

**Found by** a model, which limited the write bandwidth of the main job's device.

**Symptom.** Once the device's queue made commits take over 1 s, the storage nodes read up to 3,400 MB/s, although they sent 36 MB/s.
Their writes fell to a tenth of the limit for seconds. Their threads blocked on the device's full request queue, so connections failed and nodes counted as down.
That failed destages, and the gateway handed its tails to the workers.

**Cause.** Each write of a [late commit](delayed-commit.md) read one cell from each of its 11 fragments. A node checks a cell by the checksum of the whole append,
so N writes of one append read it N times. Temporary counters showed 10 MB/s of such requests, and 360 MB/s of foreground reads. The reads made the next
commits late too, and those that timed out caused rewrites of about 15% of the writes.

**Fix.** The writes of one append or chunk share one verification, which reads the same bytes as each of theirs did. It still starts after the commit's outcome is known.

**Tests.** `DelayedCommitTest.WritesThatWereStoredTogetherShareOneVerification` had 2,816 reads for 256 writes without the fix.
`EachWriteOfAFailedVerificationIsStoredAgain` covers the shared failure. [slow-disks.md](../slow-disks.md#a-device-with-a-fixed-limit) has the measurements.
