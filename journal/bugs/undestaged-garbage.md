# Garbage in one gateway's tails gave ENOSPC at another

**Found by** a model testing plain use.

**Symptom.** On 12 disks of 256 MiB, 25 volumes of one gateway discarded 59 of their 60 MiB, and kept writing a block every 2 s. A volume of another
gateway then got `ENOSPC` for minutes, with 10% of the space live. After 1 MiB overwrites, it did at 55%.

**Cause.** What a tail has replaced counts as live. A tail below 64 MiB that is never idle stayed for 10 minutes, and only a gateway whose own write
waited destaged early.

**Fix.** Every gateway destages tails with 1 MiB of large writes and discards once their sum exceeds its share of the available space. At the
live limit, it destages every tail of 1 MiB after 2.5 s.

**Cost.** At the live limit, a journal absorbs the overwrites of only 2.5 s.

**Test.** `UndestagedGarbageTest`.
