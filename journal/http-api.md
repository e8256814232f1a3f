# The HTTP API and the metrics

**Transport.** The API needs the management operations, which are coroutines on our event loop.
Boost.Asio would have added a second loop and a hand-off for each request. So Beast supplies only the
parser, over the same `Stream` and TLS code as the RPC layer, and the server runs in the simulator.
It has its own thread and is an ordinary client of the cluster, so a large listing or a slow audit
log does not block Raft's event loop.

**One table of routes** drives dispatch, validation and the OpenAPI document, which therefore cannot
disagree about parameters. The response schemas are written by hand, and a test compares them with
real responses.

**No idempotency keys.** A cache of responses in the API server would break its promise exactly when
it is needed: after a restart, or on a retry at another server. A correct key must be recorded in the
same Raft entry as the change, and must bypass the validation that precedes each operation, which
would otherwise answer "already exists". Until then, docs/api.md states what each retry does.

**One scrape for the cluster.** An HTTPS listener in every process would need a token, a certificate
with a host name and a scrape target for each of 1,000 nodes. Every process already answers the
counters RPC, so a metadata node collects them. The cost is that the counters of all nodes are missing
while the cluster group has no leader.

**Histograms are counters.** `Histogram` grows a vector, so another thread cannot read it without a
lock. `RequestCounters` uses 19 power-of-two buckets of the per-thread counters: a request costs two
clock reads and three increments, and a write also one coroutine frame.
