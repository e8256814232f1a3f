# A read of a stale location waited three times for a hung disk

**Found by** seed 924 of the simulation, at 78e1d73.

**Symptom.** With three impaired storage nodes, the read of a snapshot never finished.

**Cause.** A flattening had deleted the chunk that the gateway's view named. Each attempt waited 5 s for the block's own fragment
on a hung disk, and only the third reloaded the map. The client reconnected after 8 s, which started the attempts again.

**Fix.** A failure that took over 0.5 s marks the view, and the next attempt first reloads it.

**Test.** `StaleLocationTest.OnlyOneAttemptWaitsForPausedNodes`.
