# Format versions

## Problem

0.1.0 had version numbers in every format, but nothing connected them. Nodes reported no release. A replica
ignored an unknown protobuf field, so a mixed group would diverge. A storage node formatted its disk at an
unknown record type. The only thing that 0.1.0 refuses safely is a newer superblock.

The stored-state fixture could not detect a changed cell order, because each block repeated one byte.

## Decision

One active version, replicated in the cluster group. Everything else follows it, and a disk's superblocks are
raised before anything newer is stored on it.

The hard part is the metadata disk: a follower stores an entry long before it applies it, and a shard's
follower may not have heard of the finalization yet.

| Option | Verdict |
|---|---|
| Raise all superblocks first, then commit | A failed finalization would leave disks that 0.1.0 refuses. |
| Commit, collect an acknowledgement from every node, commit again | Two more states, and a node that returns on an old disk has forgotten its acknowledgement. |
| Each Raft message carries the sender's applied version | Wrong: after a restart, a leader has newer entries in its log than it has applied. |
| Each command carries its version | Chosen. Both state machines already had that byte. |

A replica that receives a command above its disk's version drops the message and writes a checkpoint, which
raises the superblocks. The leader sends the entry again. The same check stops a replica at a command of an
unknown release before it is stored, where 0.1.0 aborted after storing it, at every start.

The finalization itself is a version 1 command with an unknown field, which 0.1.0 applies as an error without an
effect. Node versions are kept in the leader's memory only, so that nothing new is logged before it.

## Failures

- The first `finalize-upgrade` trusted the cluster group's liveness, which counts a killed node as up for 3 to
  9 s. The command now also calls every node.
- A metadata node without replicas stores no command, so its disk was never raised. The upgrade test found it,
  through the replaced node in the fixture. Such a node now follows the cluster view.

## Checks

- With cells 0 and 1, 2 and 3, and so on swapped in both the journal's encoder and its decoder,
  `test_stored_state.py` fails at its first read, with EIO.
- Each cell of the fixture repeats 7 random bytes. Parity is linear, so it has the same period, and the archive of
  17 disks takes 1.7 MB.
- `test_previous_release.py` alternates the two executables on one cluster before the finalization. CI does not
  run it, because it needs a second build.
