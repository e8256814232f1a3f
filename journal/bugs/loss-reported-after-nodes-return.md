# `status` said "Data may be lost" after storage nodes had returned

Found by a model that paused 4 storage nodes for 5 s. For up to a second after their return, `status` reported a chunk with 4 damaged fragments.

**Cause.** A shard counted the nodes that were down in its older view, while `status` saw all as up, and inferred damage.

**Fix.** A shard loads a new view first if its own has a down node that the request does not list. If that takes over 0.2 s, it still answers from the older view.

**Test.** `NodeHealthTest.ReturnOfFourNodesIsNoLoss`.
