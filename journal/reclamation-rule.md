# When a fragment may be deleted

## Problem

A writer stores fragments first and commits them later. In between, they look like the orphans of a
failed write. A commit can be delayed for any time, so a deletion can race with it.

## Options

These were compared on paper.

| Option | Result |
|---|---|
| Delete unreferenced fragments after a grace period | A commit can outlast any period, and then references deleted data. |
| Allocate each name in the shard before writing | Safe, but adds a consensus round before the fragments are written. |
| Sessions and watermarks | Chosen. No extra round, and no clock. |

## Rule

A fragment is garbage if no map references it, and its session is closed or has a watermark above
its sequence. `ReferenceValidator` rejects every edit that would add a reference to such a name. The
predicate therefore never turns false, and a lagging replica may answer it.

Four details follow from the rule:

- A commit raises the watermark after its entries apply, so it may pass its own objects.
- A referenced segment may grow below the watermark. Once destaged, it cannot be referenced again.
- Destaging can unreference a segment that is still above the watermark, and a later commit may
  reference it again. The leader holds such a deletion until the watermark passes, and then
  evaluates the predicate again.
- A repair gives a fragment a new name, and the old name becomes garbage while its chunk lives on. The
  reference index is therefore exact for each fragment, not only for each object.

Pushed deletions are volatile and bounded. The sweep of each node finds the ones that are lost.

## Evidence

`tests/model/reclamation.pml` has two gateways, a worker and five objects. Spin explores 180,188
states in 0.4 s and finds no error. Each of its seven macros disables one rule, and each gives a
counterexample. The first attempt passed `-D` after `-search`, where Spin hands it to the C compiler
and not to the preprocessor of the model: all seven variants verified. The macro must come first.

`tests/unit/metadata/shard_random_test.cc` checks the same properties on the real state machine,
against a scan of the maps.

## Cost

One shard with 40,000 attached volumes, 256 of them written, in a release build without Raft. The
figures are the ranges of three runs on a machine with a load average of 40 on 32 cores.

| Operation | Cost |
|---|---|
| Apply a commit of 64 maps with 1 entry each, parsing included | 248 to 330 ns for each entry |
| The same with 8 entries each | 70 to 119 ns for each entry |
| Snapshot all volumes | 20 to 30 ms |
| Capture a checkpoint | 0.1 ms |
| Serialize it, with 524,288 chunks | 32 MB in 0.6 s; the slowest piece took 3 to 5 ms |
| Memory for each chunk, with the index just after it has doubled | 170 bytes |

The first copy-on-write table was a `std::map` of shared values. Capturing a checkpoint copied its
120,000 nodes, and blocked the event loop for 20 to 24 ms. The table now shares pages of up to 128
values. That change left the cost of a commit about the same (274 ns before), so the lookup of the map
was not what dominated it.
