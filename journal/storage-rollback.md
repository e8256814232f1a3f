# Rollback of more than three storage disks

## Problem

Four disks return to complete copies of themselves. A destage or a compaction had moved older data onto them after the copies
were made, and deleted its source on the other seven nodes. That data then has 4 old and 7 new fragments. It exceeds the
fault model, which tolerates three such disks. There are two cases.

## The nodes run on the copies, and the originals return

This can be detected before any data moves, because the medium changes. Files were already identified by inode and birth time,
which makes the shards [retain the sources](retained-sources.md) for 7 days. A block device is now identified too, by the
identifier that the kernel reports for it. Only loop devices were tested. A device without an identifier, such as a virtio disk
without a serial number, falls under the second case.

## The nodes run on the originals, which are then overwritten

No fix exists. Take a run in which somebody copies four stopped disks, and one in which nobody does. Every node has the same
inputs in both, until the rollback. In the second run the cluster must delete each source after a finite time, or overwrites would fill it.
So it does in the first run too, and the rollback can come after that time.

| Option | Result |
|---|---|
| Retain every source for a fixed time | [Built](bugs/slow-verification.md). It moved the loss by that time, and 5 of 13 tests of a full cluster failed. |
| Retain sources for 7 days after four restarts | This [happened by accident](bugs/restart-counts-as-substitution.md): after a rolling restart, drains did not end and discards freed nothing. A snapshot of a running device needs no restart either. |
| More parity | It moves the limit to another number of disks. |

The reads fail and are never stale, and they succeed again when the newer disks return. `test_interim_disks.py` checks both.
