# The padding of one small chunk in each range gives overwrites `ENOSPC`

**Found by** a model, with real processes.

**Symptom.** On 11 disks of 32 MiB, 70 volumes of 3 MiB took 94% of `writable_bytes`, and 6 MiB remained writable. Each volume then got one random 4 KiB overwrite a second.
After about 2.5 MiB of them, overwrites got `ENOSPC`, and `writable_bytes` stayed at 0 on the idle cluster. The same data in 10 volumes gave no error. Larger disks were not tried.

**Cause**, from the code and the fragment count. A [merge](padding-of-small-overwrites.md) needs 2 small chunks, so each range keeps one of at least 88 KiB.
Cleaning skips a large chunk until 2% of it is dead. The live limit counts neither.

**Open.** No fix was tried.

**Test.** `tests/integration/known_issues/test_padding_of_single_small_chunks.py`, an expected failure.
