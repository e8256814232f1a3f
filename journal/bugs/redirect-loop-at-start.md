# A gateway did not start with one cut link

**Found by** simulation seed 9504833 at 203bbba.

**Symptom.** The cluster group had moved from the first node of `metadata_addresses` to an unlisted one, which led it. A
gateway without a link to that leader never started, although it reached the other two members.

**Cause.** After each failed attempt at the leader, it tried the next address, which was the first one. That node has no
replica, so it could not forward the request, and named the leader again.

**Fix.** A control request goes on to the next address if a node that was asked to forward it only names the leader that
has already failed.

**Test.** `MovedClusterGroupTest.GatewayStartsWithoutAnUnlistedLeader`.
