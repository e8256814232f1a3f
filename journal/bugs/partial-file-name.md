# A new backup deleted a complete one

- **Found by:** a model testing backups and upgrades.
- **Symptom:** `backup create vm` deleted the backup `vm.partial`, even if that was its own base, and exited with 0.
  `volume export` did the same. A search for the same mistake found that `metadata backup FILE` deleted `FILE.tmp`.
- **Cause:** Both writers deleted whatever had their temporary name, and users can choose those names too.
- **Fix:** `make_partial_path` gives both one suffix that names the product, and refuses it as an output name. An
  unnamed file (`O_TMPFILE`) would need no name at all, but NFS lacks it.
- **Test:** `test_output_files.py`. All three cases fail with release 0.2.0.
- **Cost:** An incomplete `FILE.partial` of 0.2.0 is no longer removed. File names can be 12 bytes shorter.
