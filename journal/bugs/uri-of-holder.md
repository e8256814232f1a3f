# A direct owner whose URI names the holder can hang

**Found by** a model that tested [the change of `nbd_tls`](tls-on-last-gateway.md).

**Symptom.** The attachment's gateway requires TLS, and a plaintext gateway holds the volume, so a new direct client's URI names that holder. The client becomes the owner.

- If the holder restarts, a read-only client's relay opens the volume with TLS at the attachment's gateway. The owner's URI is then refused.
- While the holder is down, `node remove` accepts it without `--force`.

**Cause.** `must_stay_for_direct_owner` and `check_no_volume_attached` assume that every URI names the attachment's gateway, which `select_uri_gateway` does not ensure.

**Fix.** Open, and not attempted. Barring the attachment's gateway would leave none that may open the volume once all require TLS. A fix must record each client's gateway.

**Tests.** `known_issues/test_uri_of_holder.py`.
