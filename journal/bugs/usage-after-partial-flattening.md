# The blocks that a partial flattening copied were billed to nobody

Found by a model reviewing [that change](narrowing-keeps-data.md), before its release: `used_bytes` showed 24 of 64 blocks as current.

**Cause.** A measurement stayed current while the map had any parent, and a partial flattening only replaces the parent.

**Fix.** A measurement names the parent that its job began with.

**Test.** `PartialFlattenTest.CopiedBlocksAreBilledAfterAPartialFlattening`.

A model testing that change found it too, and that the stale figures kept a deleted base (`test_usage_after_partial_flattening.py`).
