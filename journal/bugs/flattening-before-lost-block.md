# A flattening copied one step without end before a lost block

Found by a model testing the clients.

**Symptom.** With one unreadable row near the end of a 192 MiB snapshot, the flattening of its clone wrote 4,470 MiB in 60 s.

**Cause.** A failed step discards its chunks, and the job is retried every 2 s.

**Fix.** A worker remembers the interval of the failed read for each map. Its next job reads the blocks that are still inherited there
before it copies anything of that range. The retry delay is unchanged.

**Cost.** Each worker process still discards one step for each unreadable extent. A retry reads the range's map and up to 1 MiB of data.

**Test.** `FlatteningDoesNotCopyAgainBeforeALostBlock`.
