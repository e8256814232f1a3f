# A new relay refused the running guest of a killed 0.2.0 relay

- **Found by:** a model testing the order of relayed first writes.
- **Symptom:** While a migration's destination waited, the source's writes hung.
- **Cause:** 0.2.0 records no guests, so the source counted as a new guest with outdated settings.
- **Fix:** A relay that starts without such records exempts the processes that are older than itself.
- **Test:** `test_source_reconnects_to_a_new_relay_during_a_migration`.
