# A timeout counted as a close, and a close was not seen

Found by two models testing clients. Both need a gateway that has stopped reading a direct owner's connection.

**A TCP timeout made the owner disconnected,** so a new client fenced it. Without a receive, every `POLLERR` counted as a close by the peer. The stream now reads
`SO_ERROR`, and keeps it, because the socket then reports only the end of its input. The test is `SocketTest.TimeoutWithoutAReceiveIsNoCloseByThePeer`.

**A rate limit hid the owner's crash,** and a later attach waited without end. The FIN was behind the unread payload, and a client that has connected before
the gateway sees the close may not take over. When a new client connects, a stalled connection of the owner now sends the first byte of its next reply, which a closed
socket answers with a reset. A close within 2 s of that counts as earlier than the new client.

Sending that byte when the stall begins does not work: a live client reads it, and there is only one. Reading ahead needs unbounded memory.

**Cost.** If a live owner's stalled connection is reset within those 2 s, the new client may take over, as it could had it connected 2 s later.

The test is `test_new_client_takes_over_from_a_crashed_owner_whose_write_is_throttled`.
