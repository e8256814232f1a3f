# Refusing to detach a volume that is in use

`volume detach` of a running guest's disk failed its I/O without a question. Scripts, however, write,
disconnect and detach at once, and must keep working.

| How to tell that a volume is in use | Result |
|---|---|
| The shard's hold | Rejected: it lasts for 30 s after the last connection. |
| Gateways report writers in their session renewals | Rejected: steady traffic for a rare command, and stale just after a first write. |
| Any open connection | Rejected: readers, such as a verification, would need `--force`. |
| The command asks the holder whether its current writer is connected | Chosen. It needs no durable state, so it works at both format versions. |

The command polls 20 times, so a connection that is closing ends first. A gateway that does not answer
blocks it until the cluster counts that gateway as down.

The first version also counted the fenced connection of a previous attachment of the same volume, which
the test found. The check is not atomic with the detach. See also
[bugs/detach-overlooks-writer.md](bugs/detach-overlooks-writer.md).
