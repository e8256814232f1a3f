# Stalled writes delayed the large reads of other volumes

**Found by** a model testing outages. It was a regression of 5532576c.

**Symptom.** A node's pause delayed one small write by 6 s. In a later outage, with 1 MiB writes of 8 volumes waiting, each 1 MiB read of another volume took 5 s.

**Cause.** `QueueDelayEstimator` changed its mean only when a small write ended. So one sample kept each stalled slice in the window for a second.

**Fix.** The mean expires 2 s after the last small write.

**Test.** `QueueDelayEstimatorTest`.
