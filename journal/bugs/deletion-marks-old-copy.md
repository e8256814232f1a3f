# A deletion during a restart marked an intact disk as an old copy

- **Found by:** a model testing the core, from a lead.
- **Symptom:** After a rolling restart with late metadata responses, `status` called 5 to 7 disks exchanged. Retained sources then filled a cluster that was 40% full, and writes got `ENOSPC`.
- **Cause:** The first reconciliation took a listed fragment that was deleted while the listing was in flight for proof of an old copy.
- **Fix:** Fragments that the node itself has deleted since the request do not count.
- **Test:** `OnlyAFragmentThatItHasNotDeletedMakesADiskAnOldCopy`.
