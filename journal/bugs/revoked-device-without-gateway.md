# A revoked device needs the gateway of its URI (open)

**Found by** a model that tested the commands for mapped devices.

**Symptom.** A device's gateway was down, and a forced attach at another one had revoked its client. `volume unmap` and `volume map` failed at their timeout.

**Cause.** `Connector` accepts a refusal only from the URI's address or from the last holder, which a new process does not know.

**Test.** `known_issues/test_revoked_device_without_gateway.py`.
