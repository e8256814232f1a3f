# A relay never repeated a failed store of its guests

- **Found by:** a model testing the clients.
- **Symptom:** The hypervisor's file system was full at a guest's connection or first write. After any later relay restart, the only guest got
  `EPERM`, or a destination's resent write replaced a later one.
- **Cause:** The failure was only logged.
- **Fix:** The relay creates the record at its start, padded to 4 KiB, and overwrites it in place if it cannot replace it. If that fails too, it
  retries every second.
- **Tests:** `test_unidentified_guests.py -k file_system`.
- **Limit:** With copy-on-write, or a record of over 4 KiB, a relay that is killed before space returns still loses the change.
