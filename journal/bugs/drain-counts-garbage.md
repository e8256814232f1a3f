# A drain was refused for fragments that awaited their deletion

- **Found by:** `SpaceTest.DrainIsAcceptedIfOnlyGarbageOccupiesItsSpace`, after an unrelated change of its schedule.
- **Symptom:** Directly after overwrites, a drain was refused at 45% full. The check demanded 307 MB, and the references
  needed about 250 MB.
- **Cause:** The check took the mean size of a referenced fragment from the used bytes of the disks. Those include fragments
  that no map references any more.
- **Fix:** Without retained sources, the estimate is at most the referenced blocks, with their checksums and the largest
  possible padding of each fragment.
- **Test:** `DrainCheckTest`.
