# `metadata backup` replaced a volume's backup

Found by a model that tested the commands. The command refused only an intact metadata backup of another cluster, and replaced every
other file. It now also refuses a file that is not empty and lacks the trailer of a metadata backup.

The test is in `tests/integration/test_metadata_backup_identity.py`.
