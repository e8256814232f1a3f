# `backup restore` ignored a signal while it read superseded data

Found by a model testing the clients.

**Symptom.** After SIGTERM at 16 MiB, it read all 512 MiB, exited with 0 and created the volume.

**Cause.** `BackupChain::read_next_extent` skipped superseded records without returning to the event loop.

**Fix.** It returns an extent with `is_skipped` for each record without visible data, and the import yields after it.

**Cost.** One iteration of the event loop for each such record.

**Test.** `ChainReturnsAfterEachSupersededRecord`.
