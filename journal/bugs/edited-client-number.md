# A displaced client wrote again with an edited URI

Found by a model testing other testers' leads.

**Symptom.** With the client number in its URI incremented, a displaced client overwrote the writer's data, and fenced it.

**Cause.** All clients share the attachment's secret, and nothing authenticated the number.

**Fix.** From format version 3, the number's upper 32 bits are an HMAC of the lower ones, under a key that no URI contains. The gateway
checks it in the handshake. A secret for each client was rejected: gateways share a volume between connections by its secret. With a
tag, the URI's syntax is unchanged, so a relay of 0.2.0 accepts it.

**Cost.** URIs are up to 21 characters longer. Numbers that were issued before finalization have no tag until a detach or a forced attach.

**Test.** `test_displaced_client_cannot_edit_its_number`.
