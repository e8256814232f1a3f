# `credentials create` made a second authority in a deployment's directory

- **Found by:** a model testing the operator's tools.
- **Symptom:** With the `--dir` of `cluster init`, the command succeeded, and no node accepted the credential.
- **Cause:** That authority is in the subdirectory `credentials`, and the command creates a missing one.
- **Fix:** It refuses such a directory, and names the right one.
- **Test:** `test_second_authority.py`.
