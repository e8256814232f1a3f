# Retention deleted the last backups that restored

**Found by** a model with an S3 server that kept half of an interrupted upload, and with a proxy that answered one upload itself.

**Symptom.** Each later backup shared the bad pack, the good ones expired, and `backup status` said `ok`.

**Cause.** A status of 412 or 200 counted as proof that the object was stored, and no backup looked at the objects that it shared.

**Fix.** A manifest is committed only if a listing has every object of its backup. The blocks of a missing pack or index are uploaded again. An object
that exists before the writer's own confirmed upload is read, and replaced if it is damaged. That is one unconditional `PUT`: a deletion first could
remove a good object of a concurrent writer, after a download that only seemed damaged.

**Cost.** A backup reads the index of every region, and lists each sequence that it shares. A resumed backup downloads what it had uploaded.

**What remains.** A pack that is damaged later has the same listing. Only a download shows that, so it needed `backup verify` until [a later fix](shared-damaged-pack.md).

**Tests.** `RepositoryTest.BackupAfterAMissingObjectRestores`, `TruncatedObjectsOfAnEarlierAttemptAreReplaced`, `AcknowledgedUploadThatIsNotStoredIsRepeated`,
and `test_retry_replaces_the_half_of_an_interrupted_upload`.
