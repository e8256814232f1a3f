# After a recovery, metadata nodes accepted a revoked credential

**Found by** a model reviewing the credentials.

**Cause.** The recovered cluster group had only the revocations of its backup or replica.

**Fix.** The reconciliation commits those that 4 witnesses have stored. With one witness, a compromised host could revoke anything.
Until the recovery, a metadata node on a blank disk still accepts the credential.

**Test.** `test_restore_keeps_a_later_revocation` in `tests/integration/test_credentials.py`.
