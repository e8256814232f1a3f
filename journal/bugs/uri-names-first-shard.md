# A URI from after a move still needed the previous shard

**Found by** a model testing moves of release 0.4.0.

**Symptom.** A moved and flattened volume got a further client. While the previous shard had no quorum, its URI did not open.

**Cause.** Every URI named the shard of the first attach, because gateways and relays identify an attachment by that name.

**Fix.** From format version 5 on, a URI names the present shard and the qualified attachment. Gateways and relays derive the first name from
it for the identity, and the gateway starts its open at the URI's shard.

**Cost.** The export name of such a URI is up to 18 characters longer.

A gateway has one open for each attachment. While that waited for the previous shard on behalf of an older URI, so did the newer one. That was [fixed later](open-behind-older-uri.md).

**Test.** `MoveRedirectTest.UriFromAfterAMoveNamesTheNewShard`.
