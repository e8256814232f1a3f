# One start with an absent device of a striped volume discarded intact data

**Found by** a model that served the disks through FUSE, and failed every fourth stripe of 64 KiB.

**Symptom.** Each node continued without the records in those stripes, and wrote a checkpoint. On the complete disks, a fifth of the fragments was missing.

**Cause.** A sector counted as bad, and not as part of a failed device, if the sectors 64 or 128 KiB away were readable. Stripes of up to 128 KiB pass that test.

**Fix.** After a failed read, recovery also reads 2,048 sectors across the disk, and refuses the disk if 8 fail. That does not depend on the stripe size.
A limit on the unreadable pages of one recovery was rejected: a short log meets only one stripe. The probe at fixed distances stays, for one small device of a linear volume.

**Cost.** Each failed read of a recovery adds those reads, 64 at a time. A disk with 0.4% of bad sectors is refused, and must be replaced.

**Test.** `TransientFaultTest.StripedVolumeWithAnAbsentDeviceLosesNothing`, with stripes of 4 to 128 KiB on 2 to 32 devices.
