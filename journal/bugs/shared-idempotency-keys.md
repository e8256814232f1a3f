# One tenant's idempotency key caused 409 for another

Found by a model that reviewed release 0.4.0. All API tokens shared one set of keys, also those that are limited to a prefix.

From format 5, a token's volume prefix is the scope of its keys. The token's name would be wrong: a retry after the token's replacement
would apply twice. The cluster group selects the record, so an API server's stale view cannot split one key. A retry across the
finalization finds the unscoped record by its fingerprint.

All scopes still share the limit of 16,384 records. The tests are in `tests/integration/test_api_tokens.py` and
`tests/unit/metadata/idempotency_table_test.cc`.
