# A displaced guest returned after `relay remove`

Found by a model testing the guests.

**Symptom.** After `relay remove --force` and a new attach, a displaced QEMU reconnected, got the new URI, and overwrote its successor's data.

**Cause.** A local export name is an index into the relay's URIs. The removal deleted those and the displaced processes.

**Fix.** A relay records its guests. While one of them runs, a removal keeps the URIs and writers for the next relay of the attachment.

**Cost.** The URIs stay in a private file until a later removal. A relay of release 0.2.0 records no guests.

**Test.** `test_displaced_guest_stays_displaced_after_its_relay_is_removed`.
