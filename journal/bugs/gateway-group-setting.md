# The changelog's `Group=` setting kept a gateway from starting

- **Found by:** a model testing backups and upgrades.
- **Symptom:** The gateway could not open its configuration file.
- **Cause:** `Group=libvirt-qemu` replaced the group `caldera`, which owns the files in `/etc/caldera`.
- **Fix:** The units have `SupplementaryGroups=caldera`.
- **Test:** `test_upgrade_commands.py`, which fails without that line.
