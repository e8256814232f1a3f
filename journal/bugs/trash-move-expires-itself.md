# A large move to the trash expired its own requests

- **Found by:** a model testing management requests.
- **Symptom:** `trash move` with 69,999 names stopped midway with an unknown outcome.
- **Cause:** All of its requests had one request index, and each volume adds an outcome. The 65,537th
  evicted the first, which expired that index.
- **Fix:** Each further batch reserves a new index, and then checks that its names still resolve at
  the command's index.
- **Test:** `LargeTrashMoveTest.CommandDoesNotExpireItsOwnRequests`.
- **Cost:** One commit and one query for every 64 volumes.
