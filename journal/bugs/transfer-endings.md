# Transfers ignored signals, failed on pipes, or left a snapshot

Found by three models that tested backups and everyday use.

| Symptom | Cause | Fix |
|---|---|---|
| An export of a hole to S3, and an import from a silent pipe, ignored SIGTERM. | Their I/O blocks the event loop that receives the signal. | Standard streams poll the signal's eventfd, and S3 requests for data get a stop token. |
| A non-blocking pipe failed the transfer. | `EAGAIN` counted as an error. | The same poll precedes a retry. |
| `trash move` during an export left `export-*`. | A shard hides the snapshots in the trash, which the export took for a deletion. | From format 5, the shard deletes such a snapshot in the trash. Before that, the error names it. |

The test is `tests/integration/test_transfer_endings.py`.
