# `shard_count` on one metadata line was ignored

Found by a model testing the operator's tools. One shard was requested, and 4 were created.

**Cause.** The first leader's setting applies.

**Fix.** The inventory's first `shard_count` is the default of every metadata line. `cluster init` refuses
different values.

**Test.** `test_shard_count_of_one_line_applies_to_every_metadata_node` in `test_inventory_mistakes.py`, which
fails on 0.2.0.

**Cost.** With such an inventory, the next `cluster join` lists the other metadata nodes once.
