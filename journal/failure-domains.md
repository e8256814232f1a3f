# Failure domains and rack spread

## Problem

Release 0.1.0 compared `host` and `rack` as bytes, and fixed the host in the node's identifier.
`box`, `Box` and `box.` were three hosts, as were three addresses of one machine. A stripe written
while a rack was down kept 4 fragments in a rack until someone ran a rebalance, which skipped journal
segments, and health said `ok`. In `StorageMembershipTest`, each case ended in a read that never
returned after one host or rack had stopped.

## Identity

| Option | Outcome |
|---|---|
| Normalize in the configuration reader | Changes the registered `host` of existing disks, which version 1 refuses. Old identifiers stay distinct. |
| Normalize in the replicated registry | The function becomes part of the disk format, and cannot apply at version 1. |
| The leader derives domains and publishes them in the view | Chosen. No durable state, so it also corrects old clusters before finalization, and lets a disk move to another host. |

The shard still compares only the host numbers in identifiers, so placement obeys both. A stripe from
an outdated view is counted as exposed and moved.

Look-alike characters would need ICU's confusables table. Refusing everything but printable ASCII is
complete and needs no dependency. The leader refuses, not the configuration reader, because only it
knows whether 0.1.0 has already registered the value.

`/etc/machine-id` is shared by images, and by all nodes of a test deployment. The boot identifier with
the network namespace's inode is equal in virtual machines restored from one memory snapshot, and a
false merge stalls all writes. So two nodes merge only if they have one boot identifier and one
advertises an address that the other has on an interface. An address that many machines have and none
advertises, such as a container bridge's, merges nothing.

On real processes, a cluster written by 0.1.0 with three spellings of one host reported `ok` and 3
tolerated failures. After the upgrade, and before its finalization, it reported 10 exposed chunks and 1
tolerated failure, and 12 s later `ok` and 3.

## Spreading

Health must count exposed stripes on every call, and a large cluster has about 90 million chunks. Each
chunk table therefore caches its count under a hash of the layout, and only changed tables are examined.
A counter in the reference index would have needed the view inside the state machine. `status` sends
its own layout hash, and a shard that cannot match it is reported as unknown.

The planner names the destination. The worker's own choice relaxes the rack limit when racks are full
or down, and would move a fragment back and forth. Every planned move lowers the excess on hosts, or
else the excess in racks, so the moves end.

Segments are destaged, but only while the usable nodes can hold a better stripe. That alone would
repeat forever, because a gateway keeps its journal placement while its nodes are healthy. It now
reviews the placement once for each view.
