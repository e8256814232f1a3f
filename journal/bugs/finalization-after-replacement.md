# A cluster that had replaced a metadata node could not finalize an upgrade

- **Found by:** a model testing backups and upgrades.
- **Symptom:** `finalize-upgrade` named the replaced node as down, and `node remove` did not know it.
- **Cause:** The registration of a metadata node is never erased, and the check covered all registrations.
- **Fix:** The check skips a metadata node that is down, if no layout has its address or a running node has that
  address.
- **Test:** `test_finalization.py`, which fails with release 0.2.0 on the stored state of 0.1.0.
