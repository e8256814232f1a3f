# `cluster join` dropped a gateway's previous host from its certificate

Found by a model testing upgrades. The `nbd_address` of a TLS gateway changed from an IP address to a name. After the
restart, its relayed guests hung.

**Cause.** The new certificate named only the inventory's hosts, and a client verifies the host of its URI.

**Fix.** A gateway's new certificate also names all hosts of the file that it replaces.

**Tests.** `test_changed_nbd_address.py` and `DeploymentTest.JoinKeepsAllPreviousHostsOfAGateway`.

**Cost.** A gateway stays certified for its previous hosts until its file is moved away before a `cluster join`.

The first fix looked only in the directory of the gateway's new host, as a model testing upgrades showed. It now looks in all
(`test_changed_gateway_address.py`).
