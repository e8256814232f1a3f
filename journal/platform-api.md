# The API for a cloud platform

**Problem.** With release 0.3.0, 200 concurrent calls lost up to 61 connections without a status. There were two tokens for all
programs, no creation time, parent or labels, and the audit log omitted the command line. The options below were reasoned, not measured.

| Question | Options | Choice |
|---|---|---|
| How does a creation return its object? | Always 200; on request | On request, because 0.3.0 documents 204. The volume stores the request index of its creation, so the response cannot show a later volume of that name. |
| Where are a token's rights? | Signed into the token; in the cluster group | The cluster group. A signed token needs a key and a revocation list anyway. |
| When is a token checked? | From a cache; at the leader, for each request | At the leader. A cache would make revocation depend on a timer. It costs a read barrier and a reading of the [cluster's time](cluster-time.md), and the two token files remain for a cluster without a quorum. |
| What may a token with a prefix call? | Every path below a volume; a table of operations | The table, so a new route is forbidden until someone lists it. |
| What is a job? | A record with an identifier; a view of the state | A view. Flattenings, drains and layout changes are already durable, and a second record could disagree with them. The cost is that a job has no total and no history. |
| How is the CLI audited? | A file on its host; each RPC at its server; an RPC of its own; with its first request index | The last. Nearly every change first reserves an index at the cluster group's leader, so the record adds no round trip and no new dependency. RPCs have identifiers instead of names, and secrets. |
| A clone of a volume | A snapshot, a clone and a deletion; a pin of the current version | The pin. It is what those three leave, and a crash cannot leave the snapshot. |
| Bursts | A 503 above the limit; a higher limit | 1,024 connections. A 503 needs the TLS handshake too, and requests already wait for 16 slots. |

**The race of `volume unmap`.** It checked that its URI still worked, and then revoked a client by number. A forced attach between the
two made that number another host's client. The request index did not help, because it was reserved after the forced attach. The
request now names the attachment, and the shard compares it.

**Not solved.** A slow reader holds its response, so 1,024 authenticated connections can hold 8 times the memory of 128. The audit
record of a command is its own claim.
