# A shard's recovery ends the guest of a working shard whose URI names it

Found by a model testing the fixes for release 0.5.0, on real processes.

**Symptom.** An attached volume moves from shard 1 to shard 2, gets another guest there, and returns. Shard 2 is then recovered from an earlier backup.
At the next gateway restart, that guest's requests fail with `EPERM`. The attachment's first URI keeps working.

**Cause.** From format version 5 on, a URI names the shard that had the volume when it was issued. `MoveSurveyor::check_redirects` follows the
redirects only from the attachment's first shard, so it does not restore one that this path bypasses.

**Fix.** From format version 5, the survey also follows the redirects from every other shard, because the record of which shards had the volume may be lost.

**Cost.** After a recovery, every shard stores a redirect for each attachment that has moved.

**Test.** `test_uri_of_intermediate_shard.py`.
