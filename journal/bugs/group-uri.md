# A group's URI came from a dead member

- **Found by:** a model testing the clients.
- **Symptom:** After the running members got a new address and TLS, attaches printed the old `nbd://` URI.
- **Cause:** The first registration of the group was used, up or not.
- **Fix:** A running member takes precedence.
- **Test:** `test_group_address.py`, which fails without the fix.
