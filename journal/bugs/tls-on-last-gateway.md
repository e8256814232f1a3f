# A change of `nbd_tls` on the last gateway hangs the guests and keeps their locks

**Found by** a model that tested the fix in [gateway-of-the-uri.md](gateway-of-the-uri.md).

**Symptom.** The gateways restart with `nbd_tls = "required"`, one at a time. A running guest follows those that are still plaintext, and its
requests wait without end after the last one has changed. After that guest has stopped, the writes of a guest with a new `nbds://` URI wait too.

**Cause.** A relay uses the TLS mode of its URI at every address. It then reaches no gateway, also to release its guest's lock.
While a plaintext gateway holds the volume, `select_uri_gateway` gives new clients plaintext URIs, so a migration or a new attach does not avoid this.
That includes the 30 s after the last client has closed, and an attach whose `--gateway` requires TLS.

**Fix.** After `ERR_TLS_REQD`, a relay with the cluster's authority repeats the attempt with TLS, and starts with TLS from then on. It first tries every other address,
because a gateway cannot forward to a holder in the other mode, and because an open with TLS moves the volume to the other default group, away from its plaintext clients.
From format version 5, any default gateway with TLS may open such a volume, because the URI's may be down or removed.

**Regression.** A model found that this hung direct clients. If their plaintext gateway restarted halfway through the change, a relay took the volume to a gateway with TLS,
to which theirs cannot forward. Such an open now needs `can_fail_over` in every client's record.

**What remains.** `known_issues/test_tls_on_last_gateway.py` shows these cases.

| Case | Why |
|---|---|
| The relay has no authority. | It would have to trust any certificate. |
| The URI's gateway is down or removed, and a client lacks `can_fail_over`. | It may be a direct client, and the shard cannot tell whether its gateway will return. |
| TLS is turned off. | A client must not fall back to plaintext. A gateway without TLS could accept `STARTTLS`, but would forward that connection in plaintext. |

**Tests.** `test_guest_with_a_plaintext_uri_outlasts_the_change_to_tls`, `test_guest_follows_the_change_to_tls_without_the_gateway_of_its_uri`,
`test_plaintext_uri_survives_a_restart_beside_a_gateway_with_tls`.
