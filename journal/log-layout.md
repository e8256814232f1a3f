# Log layout: logical positions, one batch in flight

## Problem

Storage nodes and metadata servers need a log with one durable write for each group commit, on a disk
that also holds other extents. Payloads must be readable in place. Recovery must tell a torn tail from
damage, in zones that still hold old batches and data chosen by clients.

## Options

These were compared on paper. Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Where is the log? | A fixed ring | One old segment pins it, and its size is lost to chunks. |
| | Contiguous zones | A disk fragmented by 8 KiB chunks has no free zone, so it could not even log a deletion. |
| | Zones that are lists of extents, behind a logical position | Chosen. Records may span zones, so a zone wastes no tail and limits no record. |
| How is the next zone found? | From the manifest | A sync and two superblock writes for each few zones. |
| | From an earlier batch | Chosen. The log stays a zone ahead, so only a record larger than that costs an extra write. |
| How many batches in flight? | Several | A later batch may survive an earlier one, so batches need a checksum chain, and a later batch no longer proves damage. |
| | One | Chosen. Any later header proves damage, and batches grow with load. A record waits for at most two writes, unless it is larger than a zone. |
| When is a zone reused? | As soon as it is empty | The manifest would name reused zones, and recovery would have to decide who owns them. |
| | At the next checkpoint | Chosen. Each zone is still released by itself, in any order. |

## Traps

- Truncating at damage is not enough. The allocator is deterministic, so new batches can land right
  before the old ones that followed the damage, and revive them. The log changes its nonce instead.
- Freeing extents in a destructor is wrong for a cancelled write, which may still land. Such writes
  run in a scope of their own until they complete.

## Evidence

`wal_test` cuts the power or kills the process 2,000 times over 100 seeds. Each recovery returned a
prefix with every durable record, and none took a torn tail for damage.
