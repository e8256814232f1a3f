# Gateway failover by default

## Problem

Failover needed a gateway group and an address that the operator built. Even then a silent gateway cost a guest 11 to 28 s: the relay
waited 10 s, doubled that on each recurrence, and counted bytes that its own kernel had accepted as progress.

## Who may take over

| Option | Verdict |
|---|---|
| Attach at a cluster-wide group, as with a configured one | Every direct migration would need `reconnect-delay`, and the attachments of 0.3.0 would stay pinned. |
| **The attachment keeps its gateway, whose open records a default group** | Chosen. No command changes, and a finalization covers existing attachments. |

Takeover, forwarding and moves are those of configured groups, so the lease protocol and its model are unchanged. Three rules keep the
promises of 0.3.0 to direct clients:

- No other gateway takes a volume whose owner is direct. It would have survived a pause, and may be unable to reconnect.
  A guest that a relay has inherited from 0.3.0 has the instance of a direct client, and at first got no failover. The `Ownership` now
  marks it. A new instance was rejected, because an idle guest would not take the lock over, and its exit would not release it.
- Only a forwarded connection proves its liveness by reconnecting. The forwarder names itself in an NBD option.
- The close of a forwarded direct connection allows no takeover. A forwarder's death used to fence a running guest that way. Passing the
  client's real close on was rejected: the forwarder copies bytes, and a separate report could arrive after a reconnection.

## How a relay learns the gateways

A relay has no credentials, so the holder sends the list in the handshake. The holder gets 8 peers in each heartbeat response, because
a full list would cost the cluster leader a million entries a second with 1,000 gateways. Each volume starts at another peer.

A relay ignores the list if the cluster does not know its URI's address, which may be an encrypting tunnel. A refusal at a learned
address is not a revocation, because another cluster may own that address by now.

## When a relay leaves

| Option | Verdict |
|---|---|
| Drop the connection after 1 s of silence or `EAGAIN` | An earlier, lost implementation: 0.93 s for a kill, and 1.3 s for a pause. `test_move_does_not_apply_a_shared_write_twice` hung with it, probably because a stall of the shard made the relay resend a write that then blocked the test's discard. |
| **Keep it, and open a second one through another gateway after 0.6 s** | Chosen |

The second connection is adopted only if it has another holder, or if the first stays silent. So the relay decides nothing: a volume moves when
its holder's lease expires, and a false suspicion costs one forwarded handshake and no resend. Suspicion counts only replies.
A gateway that has stopped reading a connection sends a heartbeat every 0.2 s. It used to send none while it waited for write memory.

Default groups would have doubled the Raft rounds of each handshake, because a member opened the volume to find the holder, and again to
answer. It now keeps the first result, which also saves that round in configured groups.

## Result

[Another entry](figures-before-0.5.0.md#gateway-faults) has the run: at most 1.1 s for a kill, 1.0 s for a pause and 1.3 s for a partition. After a planned
move, reads waited 92 ms and writes 240 ms, so writes miss the target of 100 ms. The new holder's writes stayed slow for a second, which was not examined.

A later search for a timeout on that path found none. In the simulator, one relayed volume was written continuously during six moves. The longest write took 46 ms in the
first move, and 13 to 15 ms in the others (`PlannedMoveDelaysNoWriteByATimeout`). The simulator charges no CPU time, so the 240 ms may come from opening 20 loaded
volumes on one busy thread, where the longest write without a fault took 77 ms. That was not measured, and nothing was changed.

## Tests that changed

A relay now avoids a blocked link or forwarder, so the tests that hold its writes there no longer held anything. Their relays use an address
that the cluster does not know. The simulation's relay guests use the production `Connector`, and leave running holders at random.
