# Unfinished changes

## A restart without absent metadata nodes: feb25d48, 720851e0, 390df3d6 and 7e125bb2

These commits are in the history, but their changes are not in the tree. A merge therefore does nothing: cherry-pick them.
Their `journal/witnessed-restart.md` has the design and its Spin model. A cluster without 3 of its 7 metadata nodes served reads 12 s after its start.

**They turn a wait into a halt.** At 7e125bb2, seeds 424 and 1176 of the first 1,250 fail. With an old metadata disk and a partition, one quorum restarts
without the others, and its leader stops before it has published a position. Another quorum then passes the same proof. Both have committed
entries, so the group halts when they meet, and needs an operator. Without the change, it waits and recovers. An untried fix is to
fence the witnesses before the election, so that a second proof fails.

- They narrow one promise: with fewer than 4 storage hosts up and a metadata node down, discards and management changes wait.
- The fence would not remove a second narrowing. A [similar model](fixed-quorum.md#a-second-attempt-a-mark-on-the-storage-nodes) forks once an election can miss the storage nodes' evidence, so one old metadata
  disk and a partition would no longer be safe beside old storage disks. The fence itself was not modelled.
- They cannot help an upgrade from 0.1.0 with a dead metadata node. That release records no vacancy and stores no position, so no running disk shows whether the dead node holds the only current log.
- They include a fix that may apply without them. A running gateway could halt a shard by naming a commit that the witnesses were about to replay.

## Coding on a gateway's senders

[gateway-volume-thread.md](gateway-volume-thread.md) has the gain. The complete tests never ran on that change, and its commits are lost.
