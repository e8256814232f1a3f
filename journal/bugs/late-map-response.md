# A late response made a clone read overwritten data

**Found by** a model testing the gateway, by reading, and reproduced by another on release 0.2.0.

**Symptom.** After delays below 1 s, 24 of a clone's first 64 reads returned data that its parent had overwritten before the snapshot.

**Cause.** Each reader loaded the parent's root itself, and each response replaced the shared tail. A lookup missed its block in a
new tail, an old response moved the tail back, and an old range then passed the check against it.

**Fix.** A `MapView` has one request for its root in flight, and loads its tail once. Later loads only remove a prefix.
A shard that is older than the view was at the request has been restored: the view then fails with `kFenced`, and its readers open a new one.

**The same mistake elsewhere.** The uses of responses in `blockmap` and `worker`, and in the gateway's reads, commits and destages, were read for it.

| Place | Result |
|---|---|
| A range, or the response to a destage, that arrives after a newer root | It was cached as current, so a read could report moved data as lost. It is now revalidated. |
| The placements of tail chunks | A late response restored those from before a repair. The loads are now sequential. |
| A range of a restored shard | It was requested again without end. |
| A destage whose outcome is unknown | The next destage now takes the result from the header. |
| Commits, cached blocks, read-ahead, paged loads, and the edits of jobs | Each already checks a version, an edit count or its exact inputs. |

**Tests.** `tests/unit/blockmap/map_view_test.cc`. Without the fix, `LateResponsesDoNotExposeOverwrittenData` finds the overwritten block.

**Cost.** A read may wait for a load that is in progress, and then for its own.
