# A slow shard stopped reads, while writes continued

Found by a model that delayed a gateway's link to the metadata nodes by 0.38 s each way, or their disks by 1 s. A read got no reply in 60 s.

**Cause.** A read needed both the shard's confirmation and a read lease. The lease ends 0.72 s after its renewal was sent, so each renewal arrived expired.

**Fix.** Reads need only the confirmation, which now also covers dirty bitmaps and read errors. The lease still tells a relay when to fail over.

**Cost.** A dirty bitmap request takes one more round trip.

**Test.** `EpochConfirmationTest.ShardThatIsSlowerThanTheReadLeaseOnlyDelaysReads`, `StoppedClockTest.AResumedGatewayServesNoBitmapOfADetachedSnapshot`.
