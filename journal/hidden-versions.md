# Versions that only children retain

Six cycles of snapshot, rollback, snapshot deletion and overwrite on 64 MiB left 621 MiB raw. Each
rollback starts a child map, which retains the whole version of its parent whatever it still shows of it.
Clones of a deleted volume do the same. The options were reasoned; only the chosen one was built.

| Option | Why or why not |
|---|---|
| Flatten whenever the snapshot is deleted | Deleting an image would copy it for each of 1,000 clones. |
| Flatten once the child has written as much as the parent holds | Writes to new addresses look the same, and discards are not counted. |
| Let compaction drop what no child shows | Optimal, but it needs the maps of all children, in any shard, and a protocol that keeps them from showing more. |
| Flatten a child that inherits less than its share of what would be freed (chosen) | Uses the existing job, and each shard decides alone. |

The [measurements](usage-accounting.md) give both sides. A stale count of inherited blocks is an upper
bound, and flattening is always correct, so a wrong figure costs only a copy. A map that ends with its last
version adds its own share of its parent. Without that, an empty map between two rollbacks would hide a
full ancestor. A map whose oldest versions are hidden adds [a part of it](bugs/deleted-grandparent.md).

The first version judged each deleted snapshot alone. Two snapshots of a deleted volume that share most
blocks then each seemed to free nothing, and both stayed. Children now share what
[consecutive hidden versions](bugs/consecutive-deleted-snapshots.md) hold together.

With one child, flattening never increases the stored data. With N children, an early copy frees nothing
until the last one follows, and costs at most 1/N of the parent.

On real processes, the six cycles returned to 88 MiB raw within 8 s, where 0.1.0 stayed at 616 MiB (one run each).

What stays: blocks that all children have overwritten, while each still inherits more than its share.
Three clones that overwrote the same half keep the whole parent. It is listed, with its dependents.
