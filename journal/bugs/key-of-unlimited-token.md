# A token with a prefix gets the response of a token without one

**Found by** a model that tested the idempotency keys.

**Symptom.** A token without a prefix created a volume with a key, and the volume was deleted. A token with a prefix sent the same request
with the same key, and got 204 and no volume, although its set of keys is separate.

**Cause.** `select_record_key()` uses any unscoped record with the same fingerprint, also one that was created in format 5.

**Fix.** From format 5, the key of an empty scope is stored with the separator too. A bare key therefore predates the finalization, and only such a
record serves other scopes.

**Test.** `tests/integration/test_key_of_unlimited_token.py`, and `IdempotencyTableTest`.
