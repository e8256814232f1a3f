# A retry took the outcome of one volume group for another

- **Found by:** a model testing volume management.
- **Symptom:** A retry of `POST /v1/snapshots` answered 200, although a group had no snapshot.
- **Cause:** A group's request identifier was its position in the list of groups, which a deletion
  shifted.
- **Fix:** The identifier includes a hash of the group's members. A recorded response with another
  number of targets is no longer read out of bounds.
- **Test:** `RepeatedRequestsTest.RetryDoesNotMistakeOneGroupForAnother`.
- **Cost:** None.
