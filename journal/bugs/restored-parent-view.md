# Guests hung after the shard of an ancestor returned to a backup

Found by a model testing metadata recovery. Two clones of a clone's snapshot read an intact inherited block, and the gateway reopened them in a loop.

**Cause.** A view that finds its map restored stops being shared, and its readers reopen. The shared view of the intermediate snapshot
still had it as its parent, and each reopening got that one.

**Fix.** All shared views that inherit from the abandoned one stop being shared too.

**Test.** `test_restored_parent.py`.
