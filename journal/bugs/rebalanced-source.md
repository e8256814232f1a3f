# A moved fragment's source named the wrong node

Found by a model testing the core. Four of 14 nodes ran on blank interim disks for over 10 minutes. When the
originals returned, 51 of 96 chunks were lost.

**Cause.** A move wrote its destination into the placement before that placement was recorded as the source.

**Fix.** `replace_fragments` takes the destination as a parameter.

**Test.** `SpareHostsTest.RebalancedFragmentsKeepTheirSources`, which failed before the fix.

**Cost.** None. A source that a worker of 0.2.0 records stays wrong.
