# A heartbeat waited on a dead connection for longer than the node timeout

- **Found by:** seed 9102088 of the simulation, at commit 8c0a61f.
- **Symptom:** A finalization called a running metadata node down, 3.3 s after a power loss of the leader.
- **Cause:** A host acknowledged a request, lost power, and led the group again. The client had no output in flight, so it
  got no reset, and took the silence for overload. It sends a replica one attempt at a time, for 4 s. A node times out in 3 s.
- **Fix:** With each hedge, a control call sends an empty message on the connections of its pending attempts. A restarted host
  resets them, and a dead one leaves them unacknowledged.
- **Test:** `GroupClientTest.ControlCallReconnectsToALeaderThatLostPowerAfterItsRequest`. The cause comes from reading the
  code and from this test; the seed was not replayed.
- **Cost:** One empty message a second for each control call that waits.
- **Limit:** A connection whose TLS handshake was under way sends nothing. Its attempt ends after 4 s, and a follower then
  forwards the request.
