# A relay pause during `guest resize` displaced the only guest

- **Found by:** a model testing the order of relayed first writes.
- **Symptom:** The first write on the new connection got `EPERM`, in 2 of 8 runs.
- **Cause:** It was backdated to the start of the pause, and lost to the same guest's write on its old connection.
- **Fix:** The relay's current writer claims with the age 0.
- **Test:** `test_only_guest_writes_after_a_relay_pause_during_its_resize`, which depends on that race to fail.
