# Safety before an upgrade is finalized

## Problem

Format version 1 stored nothing that release 0.1.0 does not store. Operators may stay there for weeks, and
the independent checks left these cases open:

| Case | Fix |
|---|---|
| A rollback of all metadata disks, with a restart of all storage nodes, was undetected. | Storage nodes store positions, and the cluster group has them too. |
| Forked disks overwrote current ones that restarted with them. | Raft stores its commit index and earlier terms. |
| Every attach printed one URI, so a displaced writer returned. | Clients are distinct. |
| Every new leader needed 8 witnesses, which the tolerated failures ignore. | The confirmation is recorded, so an ordinary failover needs none. |

The rule is now that version 1 may store what 0.1.0 ignores, if losing it is harmless.
docs/formats.md lists each item.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where a storage node stores a position | The superblock: a second write for each position. | The deletion of a name that cannot exist, in both versions. |
| New shard commands | New types: 0.1.0 asserts that it knows each. | An unknown field of a command that does nothing without a session. |
| The client in a URI | A fourth field: after a return to 0.1.0, running guests could not reconnect. The case of the secret's digits: a secret may have no letter. | Leading zeros, which 0.1.0 parses. They encode 65,567 attaches of one attachment, and later ones get the fourth field. |
| Replicas differ after a return to 0.1.0, because only some wrote a checkpoint | Forget all clients at a command of 0.1.0: a checkpoint needs no command. | Each leader first replicates its own clients. |
| The witnesses of a failover | Lower the tolerated failures: true, but the stall remains. | Record the confirmation. |

A return to 0.1.0 gives up the displacements, as it gives up every other fix. A client number may then be
issued again, if its first holder has not written since the second upgrade.
