# A relay's claim outranked a newer connection

Found by a model testing the fixes for delayed writes.

**Symptom.** Of two hosts with one URI, the older guest took the volume from the newer one. Release 0.2.0 refused it.

**Cause.** The relay sent every claim on a new connection, which the gateway ranked highest.

**Fix.** It sends the claim on the guest's own connection, and the gateway checks the rank before it asks for a
reconnection. The relay reconnects first only if another of its guests has become the writer since this one connected.

**Tests.** `RelayTest.RefusedWriteDisplacesNobody`, `test_older_guest_of_one_uri_is_refused_on_another_relay`.
