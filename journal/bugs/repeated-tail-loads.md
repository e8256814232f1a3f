# Each read downloaded the whole tail

**Found by** a model testing the gateway, on release 0.2.0.

**Symptom.** The first 1,024 reads of 32 clones took about 50 s, and stalled the shard's other volumes. So did the reads of a snapshot
after a destage, and reads that waited for down nodes.

**Cause.** Each first read and each retry loaded the map's root with its whole tail, up to 6 MB.

**Fix.** Concurrent readers share one load. A snapshot's first load ends with the page that holds its version. A reload requests no
entries. It fetches them only if the tail has chunks and the map was edited, because a repair may have moved those.
The shard's protocol is unchanged.

**Tests.** In `tests/unit/blockmap/map_view_test.cc`, 65 readers sent 65 requests without the fix, and reloads received entries.

**Cost.** A reload that needs the entries takes one more round trip.
