# Trash

`volume delete` removed a volume and all snapshots at once. The options were reasoned; only the chosen
one was built.

| Option | Why or why not |
|---|---|
| A table in the cluster group | Shards take snapshot sets by themselves, so they need the state too. A metadata restore would have to reconcile both copies. |
| A rename to a reserved name that holds the times (chosen) | A rename already locks names, survives leader changes and keeps the volume group. A restore rebuilds the directory from the shards' names. |

The leader writes the times, because a client with a clock in the past would make a volume expire at
once. Expiry deletes by the reserved name, so it cannot hit a volume that was restored meanwhile. It pauses
while reclamation is suspended: a backup may show a volume in the trash that was restored and used later.

Protection is a flag in the shard, whose log orders it against a deletion.
