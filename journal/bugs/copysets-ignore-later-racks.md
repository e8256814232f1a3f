# Stored copysets ignored later racks

Found by a model that gave 80 storage nodes 16 racks after their first start. The loss of 3 racks then made data unreadable. Release 0.3.0, which stored no copysets, passed.

**Cause.** `adapt_copysets` kept stored members whatever their racks, and replaced one only to even out the load.

**Fix.** It refills a copyset in which a rack with an unused host has two members fewer than another rack, and prefers the previous members.

**Cost.** Stripes that were written before the change keep their nodes, so they add combinations of nodes until they are rewritten.

**Test.** `CopysetsTest.StoredCopysetsAreSpreadOverLaterRacks`.
