# Maintenance

## Problem

An operator could drain one node and nothing else. A drain could not be undone, new nodes got only new
writes, a reboot of more than 30 s started a rebuild, and nothing said whether a node could stop. The
options below were reasoned, and only the chosen ones were built and measured.

## Rebalancing

The cluster view shows a node's space seconds late, and every shard plans by itself.

| Option | Verdict |
|---|---|
| Move while the view shows a difference | Overshoots: a worker copies 128 MiB/s, and the view lags by about 2 s. |
| A plan of byte quotas, fixed at the start | A new shard leader does not know what was already moved. |
| Each shard balances its own bytes | Placement balances only the sum, so this moves data on a balanced cluster. |
| The view, plus the shard's moves of the last 4 s, times the shard count | Chosen. It has no durable state, and an error makes it slower but never reverses a move. |

It first ran only on command (see [space-policy.md](space-policy.md)), because it competes with guests and mixes copysets. A move is a repair job
with a destination, so it needs no new edit in the shard.

On one loaded machine, 2 empty nodes joined 14 of 256 MiB that were 40% full. The rebalance ended
after 52 s and 537 jobs, with every node between 33.3% and 35.2%. A drain of 3 nodes of the same
cluster took 2.5 s for 1.6 times the bytes. The likely cause of the difference is the estimate: one of
the 4 shards held all data, so each 4 s could move only a quarter of what was left. That bound is far
above a worker's rate when terabytes must move, which was not measured.

Two mistakes showed in that trial:

- A new node of twice the size could not reach the average, because it holds at most one fragment of
  each chunk. The rebalance must therefore end without progress, which it does after 2 minutes. The
  first version took 4: it counted its first sample of exposed chunks as progress.
- The first design balanced only space. Writing the manual showed that with 4 racks, all data written
  during one rack's maintenance has 4 fragments in another, permanently. A rebalance now spreads such
  chunks, and `safe-to-stop` warns of them.

## Cancelling a drain

Each shard used to retire a draining node as soon as it had no reference to it, which an empty shard
does at once. After a cancellation, that shard would reject writes to an active node. Undoing a
retirement would need ordering against delayed requests of an old leader. Instead, the cluster group
first sees that no shard references the node, and logs `begin_retirement`. A cancellation fails after
that entry, and no shard retires the node before it.

## Maintenance mode

The expiry uses the leader's wall clock, because only the time of repair depends on it. Repair skips
the fragments on nodes in maintenance, but counts them as unavailable, so another failure in the same
chunk is repaired sooner.

Two operators could each pass the check and together stop too much. The log entry therefore names the
nodes that its check assumed to be in maintenance, and fails if there are others.

## Restarts

Health is not enough for a rolling restart: a stopped node counts as up for 3 s, so a script that waits
for `ok` can stop every node within that time. `node wait` calls the node itself. `safe-to-stop` asks
each shard for its worst chunk without the nodes, so it can allow more than 3 nodes of one rack.

## Stop permits

Maintenance already was a logged reservation, but only of storage nodes, so two operators could each stop a metadata quorum's last
spare voter. It now covers metadata nodes, with the same compare-and-swap, and is the only kind of permit. `safe-to-stop` takes one only with
`--reserve`: scripts that follow the manual of 0.3.0 never return a permit, and would block themselves at the third node.

`cluster restart` leaves the transport to a shell command, because nodes have no agent and no privileges on their hosts. Letting a node
exit on request was rejected: it cannot reboot a host, and would depend on the unit's restart policy.

## Devices and versions

The log formatted any disk whose first 128 KiB were zero, except for the second page, which a torn
format may have left in any state. That page is where md RAID 1.2 has its signature, and version 1.0
has it at the end. A `device` must now be zero in its first and last 4 MiB.

ALPN negotiates the protocol version, because it costs no round trip and no code on the data path.
Only version 1 exists, so only the selection and the refusal are tested.

## Writing 4,009 nodes' files

`cluster init` takes 7 s, of which 6 s are user CPU time, with one `syncfs` for all files. A `join`
that changes nothing takes 0.13 s.

## Defaults that could lose or leak data

| Default | Failure | Change |
|---|---|---|
| A blank disk replaces the disk of its node name. | If 4 hosts start without their `data_dir` mounted, their intact disks are retired for good. | The leader refuses a replacement that would leave referenced, replaced disks on more than 3 hosts. |
| Plaintext NBD | The data and the secret cross the network. | No default off loopback. A default of TLS was rejected, because QEMU does not parse `nbds://` URIs. |
| Export and import use the final name. | A killed transfer leaves an image of the right size, with zeros for the rest. | A temporary name, and mode 0600 for the file. |
| `schedule set` resets omitted options. | Raising `--keep` turns an hourly schedule into a daily one. | They keep their values. |

Two other guards for blank disks were rejected. Refusing every replacement would need an operator for
each damaged disk. Reviving the returning disk's identifier would need shards to take a retirement
back. The guard counts hosts and not stripes, so in a large cluster it can delay a harmless
replacement until repair has finished.

## Exporting scattered blocks to ext4

A 1 TiB volume with 65,536 scattered blocks took 16 to 18 s to export, and one with 2,048 took 0.2 s.
The final `fsync` had 92% of the samples, nearly all in `ext4_mb_regular_allocator`. A plain loop of
`pwrite` took 17 s for as many blocks, but 0.8 s for half as many, probably because the allocator runs
out of large free extents. With `fallocate` before each write, the export takes 2.5 to 3.0 s.

## The package under systemd

The package was installed on a minimal Debian 12 with Linux 6.1 in an emulated machine, with 14 NVMe
devices and the example inventory. Under a verified load over TLS, one node was added, one was drained
and removed, and all 26 were restarted in turn, with no I/O error. The cluster returned by itself after
a reboot. Latencies under emulation say nothing, and all nodes shared one host. The one obstacle was
the gateway's Unix socket: with the unit's umask, only the user `caldera` could connect.
