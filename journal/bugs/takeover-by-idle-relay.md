# A relay without a guest takes a volume from a paused gateway

**Found by** a model that tested the relay's revocation query.

**Symptom.** A gateway was paused for 12 s, and a direct reader lost its connection. Without a relay for the volume, it kept it.

**Cause.** `is_target_revoked` failed over from a silent gateway, and its `INFO` opens the volume at another gateway, which replaces the paused holder. Only a direct owner
prevents that. The query used to ask only the gateway in the URI.

**Fix.** The query tries the next gateway only after the previous one has failed, as with a refused connection. Silence ends it without a result.

**Cost.** If the address of the URI's gateway drops packets for good, a relay with revoked URIs keeps running until `relay remove`, as in 0.4.0.

**What remains.** If the paused holder is not the URI's gateway, the query takes the volume, as in 0.4.0. A fix needs a query that does not open the volume, in NBD and at the shard.

**Tests.** `test_idle_relay.py`. `known_issues/test_takeover_by_idle_relay.py` shows what remains.
