# Forced quorums and metadata backups

## Problem

Release 0.1.0 had no way out of four lost metadata disks, and no copy of the maps elsewhere.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where does it run? | Over RPC, against running nodes. One command serves local, deployed and simulated clusters. | An offline tool needs a login on each host, and cannot compare the replicas. |
| What is a generation? | The log index and the term jump to `generation << 52`. Sessions, operations and schedule runs are named by indexes, so none is reused, and ordinary checkpoint transfers replace old replicas. | A separate number in every name and record. |
| Who is a member? | One replica, which grows through the ordinary membership change. No session opens until every running node votes. | Installing the state on all nodes has many more partial failures. |
| Which groups? | Only those that are halted. | Restarting all would detach 40,000 guests for one shard. |
| Who reconciles? | The cluster group's leader, so a client that dies leaves nothing half done. | Editing checkpoints in the client cannot work on shards that still serve. |
| Does a backup retain fragments? | No. Blocks that have moved give EIO. | Retaining them [needs twice the space](bugs/restored-backup-lacks-moved-blocks.md). |

The next generation is above those of the replicas, the backup and the witnesses. Without the witnesses,
restoring one backup twice onto blank disks would repeat a generation.

A clone in a working shard may name a version that its parent's older shard will give to other data. The
reader's check that the version is retained would then pass. Reconciliation cuts such a link first.

## What failed

Forcing a group whose other six replicas work, as after a rollback or over a blank cluster, leaves two
leaders for a moment. The simulator showed three consequences:

- The old shard leader reported the new layout as settled, since it already had all seven members. A
  leader now refuses a layout of a later generation.
- The forced node kept loading the cluster view from the old leader. Reconciliation now starts by loading
  its own.
- Reconciliation asked the old shard leader for its pins, missed a lost parent, and a clone read other
  data. It now first checks that every running replica has joined the generation.
