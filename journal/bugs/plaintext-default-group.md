# A volume whose owner uses TLS got plaintext URIs

**Found by** a model that tested the fix in [gateway-of-the-uri.md](gateway-of-the-uri.md).

**Symptom.** A volume's gateway restarted with `nbd_tls = "required"` while the volume had an owner, and a handover gave the lock to a guest with an `nbds://` URI.
Another gateway was still plaintext. After the removal of the first gateway, an attach printed an `nbd://` URI without a notice.
The same happened after that gateway's restart, because the relay of the fenced guest opened the volume at the plaintext one. The owner's writes then waited for about 10 s.

**Cause.** `update_default_group` kept the plaintext group while there was an active owner, even one that had connected with TLS.
`select_replacement_gateway` and `select_uri_gateway` then selected a member of that group.

**Fix.** An open with TLS by the attachment's gateway always moves it to the group with TLS, as in 0.4.0. Only the opposite change waits for the owner.

**Cost.** A plaintext owner can no longer fail over once a client with TLS has opened the volume at that gateway.

**Test.** `test_plaintext_default_group.py`.
