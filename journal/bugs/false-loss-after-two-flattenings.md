# A read could fail if two flattenings ended during it

**Found by** a model that read `MapView::prepare_retry`. It was not seen on real processes.

**Symptom.** In a unit test, a lookup returned its error although the next attempt would have succeeded. A guest would get `EIO`.

**Cause.** An error is final if the edit counts of the map and its loaded ancestors are equal before and after the attempt. The list ended at an ancestor that a flattening had released
between the loads of the two roots. It then equalled the list from before the attempt had loaded that ancestor.

**Fix.** A released ancestor adds an element of its own. An ancestor that stays missing gives equal lists, and so still an error, at most one attempt later.

**Test.** `FlattenedMapViewTest`.
