# Gateways resend to full nodes

**Found by** models testing real processes: first on 14 small disks, and then on 100 and 110 nodes.

**Symptoms.**

| Cluster | Before | After |
|---|---|---|
| Disks of 32 MiB, 88% full, overwrites of up to 1 MiB at depth 32 | `ENOSPC` | No error |
| 110 nodes of 60 MiB, 70% full, 38 MiB/s of overwrites | Writes of 17 to 23 s, and 60 to 150 MiB/s resent | The longest write took 0.4 s, and 1 to 3 MiB/s were resent |
| 100 full nodes, 64 writes of 64 KiB | About 60 unanswered after 100 s | `ENOSPC` after 10 s |

**Cause.** The selection ignored a node's available bytes, and forgot a rejection after 250 ms. A rejected attempt stores its other
fragments, which stay for 5 s and cause the next rejections. With many nodes, some were always forgotten, so no placement failed
and no timeout began. On small disks, the writes in flight were as large as the free space.

**Fix.**

- A node is full until a report says otherwise. Nodes with little space are the second choice, after all others within the rack limit.
- `SpaceProber` asks the skipped nodes for their space, because the view lags by seconds. A suspect does not count as full, or a
  dead node's last report would turn a wait into `ENOSPC`.
- A thread's writes in flight are limited to a quarter of what a node has available on average.
- A batch fails after four rejected attempts.
- An overwrite keeps waiting while other writes are stored, since they prove that space returns.

**Failed attempts.** Throttling the retries like first attempts, and a retry delay that grows to 6 s: each still gave `ENOSPC` in 2
of 2 runs. An empty inventory page as the probe needs no new field, but a gateway's credential may not list fragments. In that
build no probe was answered, and the 110 nodes had writes of 0.7 s and resent 2 to 7 MiB/s.

**Tests.** `FullNodesTest`, and `test_space_at_scale.py`.
