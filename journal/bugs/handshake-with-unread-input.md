# Closed handshakes with unread input kept their descriptors

Found by a model testing the fixes for delayed writes.

**Symptom.** Clients sent `GO` for an empty shard and 140 KB more, and closed. The gateway kept all 5,000 descriptors.

**Cause.** With a full input buffer, the server stopped looking for a hangup, and waited for 5 minutes.

**Fix.** A full buffer ends the handshake. Polling the socket would not suffice, because the end of the stream can wait
behind the unread input.

**Cost.** A client that sends that much before the handshake's reply is disconnected if its volume takes over 1 s to
open.

**Tests.** `test_closed_handshakes_release_their_descriptors`.
