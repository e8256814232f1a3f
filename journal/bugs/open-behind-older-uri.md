# A URI from after a move waits behind the handshake of an older one

Found by a model testing the fixes for release 0.5.0, on real processes.

**Symptom.** A volume has left a shard that is now down, and no gateway has it open. A new URI opens it at once. But while a client with a URI from before the move
waits in its handshake, the new URI hangs too, until that client ends.

**Cause.** `Gateway::open_device` shares one `OpenVolume` between all URIs of an attachment, and its first open asks only the shard in the first handshake's URI.

**Fix.** While the first open is unanswered, a handshake that names another shard queries that shard. If it answers, the open continues there, which also
serves the older URI.

**Cost.** One query for each such handshake.

**Test.** `test_open_behind_older_uri.py`.
