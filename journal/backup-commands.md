# Backups are commands with their own file format

## Problem

The manual's incremental backup was `nbdinfo | awk | qemu-io`. If the base snapshot was gone, the first
program failed, the pipeline exited with 0, and the overlay showed the old data. It also left snapshots
attached, needed a plaintext gateway, and named its base only by a name that can be reused.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How to read | From the storage nodes, as export does. There is no attachment to leave behind, and no gateway to lose. | NBD with a dirty bitmap: SIGKILL leaves the attachment. |
| Format | Records with one SHA-256 digest, which the next increment also uses to name its base. | qcow2, which other tools read, but which has no checksums and names its base by path alone. |
| A snapshot deleted during the copy | Its identity is checked before, every 5 s and after. | A pin, which is new durable state that a killed command leaks. |
| A damaged base | `create` reads the whole chain, unless `--trust-base`. | Checking trailers only by default: a good-looking increment could not be restored. |
| Restore order | Newest first, with an interval set, so each byte is written once. | Oldest first, which needs space for data that is then overwritten. |

The costs: `create` holds 24 bytes of memory for each changed extent, a restore one interval for each
extent of the increments, and nothing is compressed. Throughput was not measured.

## Failures

- The partial file was created before the signal handler was installed, so an early SIGTERM left it.
- The test that flips a bit at every offset allocated an image of the size in the damaged header, and
  ran the machine out of memory. The reader itself allocates at most 8 MiB for a record.
