# A failed restart keeps its permit across the finalization

**Found by** a model that tested [the holders of permits](permit-holders.md). It is open, and no fix was tried.

**Symptom.** `cluster restart` fails in a rack, `finalize-upgrade` follows, and then the run with `--from`. That run restarts the rack, but leaves it in maintenance.
With 14 hosts in 5 racks, the next rack then got no permit. Without the finalization, or after `maintenance end --rack`, the run completes.

**Cause.** Before format version 5, each permit has the ID 0, which `abandon_stop_permit` cannot mark. From that version, the release of a resumed run ends only
its own permit and the abandoned ones. Permit 0 may also be an operator's, so ending it is not safe either.

**Test.** `known_issues/test_restart_across_finalization.py`.
