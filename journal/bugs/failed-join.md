# A repeated `cluster join` omitted the changes of a failed one

Found by a model testing the operator's tools. The files of a corrected node were never listed, so they were
never installed.

**Cause.** A file that equalled the inventory counted as reported.

**Fix.** `join` records its list in `pending-changes` before it writes a node's file, and deletes that once
stdout has the list. The next run includes the recorded nodes.

**Test.** `test_repeated_join_lists_the_changes_of_a_failed_one` in `test_inventory_mistakes.py`, which fails
on 0.2.0.

**Cost.** One more small file is synced.
