# After a flattening, an open snapshot's dirty bitmap had every inherited block

Found by a model testing delayed messages (delays 2).

**Cause.** The open snapshot's view still had its parent, and the base's new view did not, so equal blocks came from different maps.

**Fix.** Before each comparison, a view and each of its ancestors check whether their parent has changed. Revalidating only the cached ranges
failed, because a range without runs is never loaded.

**Test.** `test_dirty_bitmap_after_a_flattening_has_only_the_changes`.

**Cost.** Two metadata reads for each ancestor and bitmap request, which covers up to 128 MiB.
