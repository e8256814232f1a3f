# A relay without a guest takes a volume from a paused gateway

**Found by** a model that tested the relay's revocation query.

**Symptom.** A gateway was paused for 12 s, and a direct reader lost its connection. Without a relay for the volume, it kept it.

**Cause.** `is_target_revoked` fails over, and its `INFO` opens the volume at another gateway, which replaces the paused holder. Only a direct owner
prevents that. The query used to ask only the gateway in the URI.

**Fix.** Open, and not attempted.

**Test.** `known_issues/test_takeover_by_idle_relay.py`.
