# Another cluster's refusal fences an owner for good (open)

**Found by** a model that read the change which made a fence permanent.

**Symptom.** While a guest's only gateway was down, one of another cluster with release 0.4.0 had its address, and the guest got `EPERM`. After the
gateway's return, its writes still failed, although the shard listed it as the owner. With release 0.4.0 they succeeded again.

**Cause.** `ReconnectingClient::call` takes a refused handshake for a fence, and the relay stores that as `has_been_fenced`.

**Test.** `known_issues/test_fence_by_foreign_gateway.py`.
