# A displaced guest hung after its relay restarted

Found by a model reading the relay.

**Symptom.** A QEMU process whose URI had been displaced got no reply to its next request, instead of `EPERM`.

**Cause.** The relay refuses the handshake of a new guest with a displaced URI, and recognized a reconnection only for the unnamed export.
QEMU repeats a refused reconnection for a day.

**Fix.** Any process that the relay's file lists as an open guest of that export counts as reconnecting.

**Test.** `test_guest_that_another_uri_displaced_gets_eperm_after_a_relay_restart`.
