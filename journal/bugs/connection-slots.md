# A peer without credentials could occupy a listener

**Found by** a model that read the security model.

**Symptom.** After 1,024 idle connections to the API, a request with a valid token was closed. The RPC listener and a gateway's opening of exports had the same fault.

**Cause.** The limits counted unauthenticated connections like the others, and refused the newest.

**Fix.** At the limit, `ConnectionScope` evicts the oldest unauthenticated connection of the host that has the most. It spares the last 64, so that clients of a full
server do not cancel each other's handshakes. A limit for each address was rejected, because a load balancer has one address.

**Tests.** `test_connection_slots.py`, `ConnectionScopeTest`, `RpcTest.SilentConnectionsDisplaceOnlyEachOther`.
