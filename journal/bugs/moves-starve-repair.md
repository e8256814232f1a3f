# Moves to a hung disk starved repair

**Found by** simulation seed 731000110 of release 0.3.0.

**Symptom.** With one hung disk among 12, 66 chunks were still degraded 97 s after the node counted as down.

**Cause.** Stripes that avoided the node had 4 fragments in one rack. While it still counted as up, each shard queued 64 moves to it. A worker
that rejects a destination chooses another, and with 12 hosts the only other choice is the same node. So each move held one of the 16 repair slots
for the put's timeout of 30 s. A shard prefers its own repairs, but the other shard's moves took each slot that became free. About 15 repairs ran every 30 s.

**Fix.** A worker fails a move at once if its destination is down or suspect. With only that change, the seed passes on 0.3.0.

**Test.** `RepairDelayTest.MovesToAHungDiskDoNotOccupyTheSlotsOfRepairs`.
