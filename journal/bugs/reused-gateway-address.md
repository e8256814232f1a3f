# A disk's settings reached another server at a gateway's address

**Found by** a model that tested 0.4.0.

| Symptom | Cause | Fix |
|---|---|---|
| After a cluster was rebuilt, an old domain wrote a new volume. | A relay's name had only the address, the shard and the attachment's number. | The printed path has a SHA-256 digest of the attachment's secret, and a relay serves only one secret. |
| A relay failed over to nbdkit, which acknowledged its writes. | Any server that accepted the export name counted as a gateway. | A server that sends neither a route nor a serial number must also refuse a made-up name. |
| Another cluster's gateway gave a guest `EPERM`. | Any `ERR_POLICY` at the URI's address counted as a revocation. | A refusal names its cluster, which the relay knows from the serial number and keeps in a file. One of an unknown cluster counts only after every known gateway has failed once. |

**Old settings.** A domain with the socket of an earlier release must still migrate to a host that has no such relay. So a relay keeps the
old name if that is free, except for the first client of an attachment, for which no earlier settings exist. The printed path is then a link.
The first fix made the old path the link, and a command of 0.4.0 then could not start its relay there.

**What remains.** Those old paths carry no identity. Once the old relay is gone, a second attach or a `relay add` of a rebuilt cluster's
attachment with the same number revives one. The elements with a serial number are safe, and so are all settings of this release.

**Rejected.** Attachment numbers that start at a random value would have needed no renaming, but maps share their counter. A permanent file
for each removed relay grows without limit, and gives hosts different names. Requiring a route would exclude gateways of 0.3.0, and comparing
the serial number with the first connection's would miss snapshots and restarted relays.

**Cost.** A second handshake for each connection without a route and a serial number. A guest whose cluster was replaced waits instead of failing,
and its relay needs `relay remove`. An element without a serial number that this release prints does not migrate to a host of an earlier one.

**Tests.** `test_reused_addresses.py`.
