# Small writes never finished with 4 slow disks of 14

- **Found by:** a model following up the leads of other reports.
- **Symptom:** With disks that took 1.5 s, a write got no reply in 180 s. One disk of 11 that took 5.5 s had the same
  effect.
- **Cause:** Every placement had a slow disk, so every attempt was hedged, and the fourth hedge cancelled all
  attempts. An append also had a fixed timeout of 5 s.
- **Fix:** The oldest running attempt is never cancelled. After a timeout, the batch's attempts get the 30 s of a
  chunk's put.
- **First attempt:** It kept hedging at a constant rate. A model testing that change filled an empty cluster with 2,000
  hedges of 16 MiB, so the intervals between hedges now double.
- **Test:** `SlowDiskTest.WriteFinishesIfEveryPlacementIsSlow`. Its three cases fail without the fix.
