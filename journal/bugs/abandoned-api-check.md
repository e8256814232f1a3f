# Abandoned checks blocked a node's API

- **Found by:** a model testing the API against recorded histories.
- **Symptom:** Sixteen `GET /v1/check?timeout_seconds=3600` without a quorum held every operation slot for an hour after their clients had left.
- **Cause:** A handler always ran to completion.
- **Fix:** A closed connection cancels a `GET`. A client that closes only its sending side gets no response either.
- **Test:** `test_abandoned_checks_do_not_block_the_api`.
