# The end of a connection without an attachment revokes an instance

Found by a model that ran the earlier form of `test_host_keeps_its_access_until_its_last_detach`, with Cinder's volume manager.

**Symptom.** `initialize_connection` and `terminate_connection` with the host of an attached instance give that instance `EPERM`. Release 0.4.0 kept its access.
Such calls come from Cinder's older attach API, and from a `cinder-backup` that is not upgraded yet.

**Cause.** Since [the fix of the forced detach](forced-detach-with-connector.md), any connector without `caldera_cinder_service` counts as that of the host's attachment.

**Fix.** A connection that belongs to no attachment gets the host `HOST/legacy`. The end of such a connector revokes those clients if there are any, and only otherwise counts as a forced detach.

**The first fix missed Nova's ordinary attach,** as another model found. It recognized an attachment by the connector's `mode`, which Cinder omits if the attachment was created without a connector
or a mode. Such an instance got `HOST/legacy` too, and was still revoked. The tests hid that, because they always set a mode. The driver now also recognizes `mountpoint`, which Nova adds
to the connector of an attachment, and never to that of `os-initialize_connection`.

**What remains.** An attachment that gets neither key, from a caller other than Nova, shares `HOST/legacy` with the host's connections of `os-initialize_connection`. The end of one revokes both. The test file has an expected failure for it.

**Test.** `tests/openstack/test_unmarked_connection.py`. The tests now attach through Cinder's volume API, with Nova's calls.
