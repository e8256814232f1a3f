# A failure of the cluster leader confirmed an interim disk

Found by a model testing the core. The leader was killed right after the fourth interim disk had registered.
Repairs retained nothing, and the data was lost when the originals returned.

**Cause.** Only the leader's memory held the substitution for up to 1 s, and a repeated registration did not
count as one. An old copy had the same gap. A restart of all metadata nodes also ended the provisional period.

**Fix.** The leader logs the substitution before the registration of a known disk, and before the response to a
new one. A repeated request of a disk without its identifier counts as a substitution. A new leader derives the
provisional period from the logged time, and believes a node that reports missing fragments. A field in the
registration's log entry would have worked only from format version 3 on.

The model also suspected that a late registration of an interim disk displaces the returned original, which a
test confirmed. The leader now refuses a registration while the current disk answers at the same address.

**Tests.** Three cases of `DiskConfirmationTest`, and
`OldCopiesTest.OldCopyIsRecognizedAfterARestartOfTheMetadataNodes`. All failed before the fix.

**Cost.** A replacement registers one commit and one probe of at most 300 ms later. At format version 1, a group
whose history is unconfirmed still logs the substitution afterwards.
