# Imports and restores accepted a revoked gateway certificate

**Found by** a model that read the security model.

**Symptom.** A server with a revoked certificate, at a gateway's address, received the secret of an import's volume.

**Cause.** Only a forwarding gateway passed its revocations to the TLS client, although the command has them from its view.

**Fix.** Both use `apply_revocations()`.

**What remains.** Relays, QEMU and HTTPS clients have no access to the cluster. They need a published list, which would be new: a CRL takes the authority's key, which no node has.
A list among a relay's settings would lack each later revocation. `known_issues/test_credential_limits.py` shows the relay.

**Test.** `test_import_refuses_a_revoked_certificate`.
