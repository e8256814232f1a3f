# A revoked device needs the gateway of its URI

**Found by** a model that tested the commands for mapped devices.

**Symptom.** A device's gateway was down, and a forced attach at another one had revoked its client. `volume unmap` and `volume map` failed at their timeout.

**Cause.** `Connector` accepted a refusal only from the URI's address or from the last holder, which a new process does not know.

**Fix.** A refusal with the tag of the client's cluster counts from any gateway. That is part of [the independence from a URI's gateway](gateway-of-the-uri.md).

**Test.** `test_revoked_device_without_gateway.py`.
