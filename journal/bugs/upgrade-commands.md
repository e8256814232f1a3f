# The manual's upgrade left every gateway stopped

- **Found by:** a model testing backups and upgrades.
- **Symptom:** After `systemctl stop` and `systemctl restart` with patterns, the gateways stayed inactive.
- **Cause:** systemctl expands a pattern only to active or failed units.
- **Fix:** The restart has `--all`.
- **Test:** `test_upgrade_commands.py` runs the manual's lines under systemd in a guest. It fails with the former
  lines.
