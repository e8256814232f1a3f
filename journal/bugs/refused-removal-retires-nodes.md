# A refused forced removal retired nodes

- **Found by:** a model testing the guards of removals.
- **Symptom:** `node remove --force` failed because of one node, but retired the others, which held
  retained sources. They could then be removed without `--force`, and a read timed out once the
  original disks had returned.
- **Cause:** The irreversible retirement preceded the checks of the other nodes.
- **Fix:** The leader checks every named node before it retires any. Retirement and removal remain
  separate log entries, so an interruption between them can leave the nodes retired.
- **Test:** `test_refused_forced_removal_retires_no_node`.
- **Cost:** Such a removal sends one more statistics request to each shard.
