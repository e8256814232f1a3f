# Another cluster's refusal fences an owner for good

**Found by** a model that read the change which made a fence permanent.

**Symptom.** While a guest's only gateway was down, one of another cluster with release 0.4.0 had its address, and the guest got `EPERM`. After the
gateway's return, its writes still failed, although the shard listed it as the owner. With release 0.4.0 they succeeded again.

**Cause.** `ReconnectingClient::call` took a refused handshake for a fence, and the relay stored that as `has_been_fenced`.

**Fix.** Only a gateway's reply to a request sets the fence. A real revocation needs no flag, because every later handshake is refused too.

**What remains.** The writes that are issued while the other gateway has the address still fail, as with 0.4.0, because its refusal names no cluster.

**Test.** `test_fence_by_foreign_gateway.py`.
