# `cluster wait` accepted a node at another address

Found by a model testing the operator's tools. After a node's line got a new address, the command succeeded
while only the old process ran.

**Cause.** It compared only names.

**Fix.** It also compares the RPC address, and names both in its error.

**Test.** `test_cluster_wait_requires_the_address_of_the_inventory` in `test_inventory_mistakes.py`, which
fails on 0.2.0.

**Cost.** None.
