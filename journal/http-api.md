# The HTTP API and the metrics

**Transport.** The API needs the management operations, which are coroutines on our event loop.
Boost.Asio would have added a second loop and a hand-off for each request. So Beast supplies only the
parser, over the same `Stream` and TLS code as the RPC layer, and the server runs in the simulator.
It has its own thread and is an ordinary client of the cluster, so a large listing or a slow audit
log does not block Raft's event loop.

**One table of routes** drives dispatch, validation and the OpenAPI document, which therefore cannot
disagree about parameters. The response schemas are written by hand, and a test compares them with
real responses.

**Idempotency keys** are in the cluster group. The options were reasoned, not measured:

| Option | Result |
|---|---|
| A cache in the API server | Breaks its promise exactly when it is needed: after a restart, or at another server. |
| Only derive the request identifiers from the key | The groups answer a repetition from their outcomes, but the validation before it answers "already exists" first, and changed parameters go unnoticed. |
| Record the reads of the first attempt, and replay them | Needs no change to any operation, but a snapshot of all volumes reads megabytes. |
| Record the key, then the response, and derive the identifiers from the record | Chosen. It costs two more log entries. A repeated attempt skips the validation, which the state machines repeat anyway. |

The first design stored whichever response arrived first. That is wrong for overlapping attempts: the
first attempt still validates, sees the volume that the second has created, and would store 409. So a
response counts only if its attempt knew of the repetition, and otherwise the attempt runs again. A
repeated forced attach needed one more fix: it chose another gateway than the first attempt, and would
have put the first attempt's secret into a URI for that gateway.

**One scrape for the cluster.** An HTTPS listener in every process would need a token, a certificate
with a host name and a scrape target for each of 1,000 nodes. Every process already answers the
counters RPC, so a metadata node collects them. The cost is that the counters of all nodes are missing
while the cluster group has no leader.

**Histograms are counters.** `Histogram` grows a vector, so another thread cannot read it without a
lock. `RequestCounters` uses 19 power-of-two buckets of the per-thread counters: a request costs two
clock reads and three increments, and a write also one coroutine frame.

**Stages are timed for each batch**, so they add one clock read to a write. `caldera top` adds three
increments to a request, in the volume's own memory. In a loop on one core, they take 1.9 ns, and adding a
duration to a histogram 7 ns. Volumes are not Prometheus labels: 40,000 of them
would outnumber all other series.

**JSON logs come from the format string.** Passing fields as arguments would have changed every call.
Parsing the finished line would let a volume's name add fields. The format string already has the form
`event: key={}`, and only the program writes it.

**NBD over TLS** hands the OpenSSL session from the accepting thread to the volume's thread, because
the export name, which selects the thread, arrives after the TLS handshake. There is no optional mode:
a URI must say whether its secret is protected. We expected QEMU to accept `nbds://`; version 7.2 answers
"Unknown protocol", so `attach --format` prints its options.
