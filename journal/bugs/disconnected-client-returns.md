# A guest that was cut off overwrote its replacement

Found by a model testing the clients.

**Symptom.** A guest that had only read a disk was cut off with a write pending. It was started elsewhere with a new
attach, and wrote the same block. After the partition, the old write replaced that block, and the new guest got EPERM.

**Cause.** A claim displaced only the earlier clients that had a connection at that instant.

**Fix.** A claim displaces every earlier client that has ever connected. From format version 3, the shard keeps the 16
highest clients that never have, and the gateway removes a client from that set before it answers `GO`. A client that is not
known to be unused counts as used, so the fix also applies before finalization. A relay's revocation check now uses `INFO`.

Displacing every earlier client needs no state. It was rejected because it refuses a guest whose disk was filled through a
second URI after its settings were printed.

**Cost.** One Raft round in each URI's first handshake. A URI that has only read is displaced by a later one's write. So is
an unused URI from before finalization, unless the gateway has held the attachment since its first open. It therefore keeps such an
attachment open until the first claim.

**What remains.** The revocation check of a relay of release 0.2.0 is a `GO`, as is the handshake of a guest whose first request is then
lost. Recording a client only at its first request would restore this bug for that guest, and so would a short delay of the record.
A further shard command could mark the client as unused again, if its connection closes at once without a request. That is not built. Before
finalization the shard may store nothing, so a restarted gateway cannot know that a URI is unused.

**Tests.** `test_writer_displaces_an_earlier_client_that_has_lost_its_connection`,
`test_unused_uri_survives_a_later_writer_before_finalization`.
