# A change of `nbd_tls` on the last gateway hangs the guests and keeps their locks

**Found by** a model that tested the fix in [gateway-of-the-uri.md](gateway-of-the-uri.md).

**Symptom.** The gateways restart with `nbd_tls = "required"`, one at a time. A running guest follows those that are still plaintext, and its
requests wait without end after the last one has changed. After that guest has stopped, the writes of a guest with a new `nbds://` URI wait too.

**Cause.** A relay uses the TLS mode of its URI at every address. It then reaches no gateway, also to release its guest's lock.
While a plaintext gateway holds the volume, `select_uri_gateway` gives new clients plaintext URIs, so a migration or a new attach does not avoid this.
That includes the 30 s after the last client has closed, and an attach whose `--gateway` requires TLS.

**Status.** Open. The test is `known_issues/test_tls_on_last_gateway.py`.
