# The cluster group and operations that span groups

## Problem

Volume names live in the cluster group and volumes in shards, so create, clone, delete and rename
change two or three Raft groups. A client or a leader can die between any two steps, and a deposed
leader's requests can arrive late. Separately, every gateway thread, worker and metadata process
polls the node list each second, and that list has up to 1,000 entries.

## Who drives an operation

| Option | Result |
|---|---|
| The client runs the steps, and a timer cleans up | Rejected on paper: two implementations of each step, and the cleanup races with a slow client. |
| The client records an intent, and the leader runs every step | Chosen. Recovery is the normal path, run again. |

An operation locks its names, and the directory changes only in its last log entry. Two hazards
came up while designing the steps:

- A leader that undoes a creation before logging that decision can tombstone a volume that its
  successor has reported as created. The abort is therefore its own log entry.
- Deletion in a shard looked idempotent, and first had no request identifier. But a deletion that
  was refused because the volume was attached can arrive again after a detach, and delete a volume
  that the operator was told still exists. It now carries the operation's identifier.

The tests inject a crash, a pause or a connection reset into each operation, at delays 0.5 ms apart,
until the operation ends before the fault. Removing the client's request identifiers fails the
snapshot test for four of the five kinds of fault.

## Liveness

Logging heartbeats would keep seven disks busy on an idle cluster. With liveness in memory only, a
new leader knows nothing. Logging only the transitions would fix that, but not the free space. Each
metadata process already polls the view for its shards, so a new leader starts from its own last
view at no cost. `status` waits up to 3.5 s for that presumption to be confirmed.

Silence is counted in ticks of the leader, not by its clock, so a paused leader does not declare
every node down. Damping of a flapping node is off while it would leave fewer than 11 hosts.

A poll returns only the nodes that changed since the caller's last one. Space changes with every
heartbeat under load, so it is published only after a change of 1/256 of the capacity, or 1/32 of
the available bytes. [many-nodes.md](many-nodes.md) adds a limit for large clusters.

A replaced disk that comes back gets a new node identifier. Keeping its retired identifier would
leave that node name unusable for good.

## Checking under load

`check` lists a node's references, then its inventory, then the references again. A fragment that
is referenced both times was referenced in between, so its absence is real. The first test of this
rule passed without the second listing, because its 20 ms link delay was too short for a fragment
to disappear. It now uses 500 ms and fails without it. That test also first delayed the writer,
and reported 4 orphans; they went away once only the checker was delayed, as expected if the writer
was redirecting late fragments.

## Measurements

40,000 empty volumes on a local cluster with 7 metadata nodes, with no client I/O. Each figure is the
wall time of one command of the release build, over three runs. The 32-core machine was busy with
other work (load average 35).

| Command | Seconds |
|---|---|
| `volume create` | 0.34 to 0.49 |
| `volume list --json` | 0.13 to 0.20 |
| `volume attach` | 0.37 to 0.42 |
| `snapshot create --all`, first snapshot | 0.07 to 0.10 |
| `snapshot create --all`, second snapshot | 0.15 to 0.21 |
| `snapshot delete` of 40,000 | 0.27 to 0.33 |
| `volume detach` | 0.17 to 0.23 |
| `volume delete` | 0.52 to 0.64 |
| `status` | 0.03 to 0.04 |

The second snapshot is slower because the command first checks that no volume has that name.
