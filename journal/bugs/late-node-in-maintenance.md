# A late node was replaced by a fourth one in maintenance

- **Found by:** `test_data_written_during_maintenance_is_readable_without_its_nodes`, on an overloaded machine.
- **Symptom:** A chunk had 4 fragments on the nodes in maintenance.
- **Cause:** By the code: redirecting a late put excludes the late nodes, and with too few others the limit of 3 was
  lifted.
- **Fix:** The limit is lifted only if every excluded node is unresponsive.
- **Test:** `ConstrainedPlacementTest.FourthNodeInMaintenanceDoesNotReplaceALateOne`, which fails without the fix.
