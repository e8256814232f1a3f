# Relays and forwarders accepted any certificate of the cluster

Found by a model testing the clients.

**Symptom.** A mock server with a revoked storage node's certificate received volume secrets, and served its own data to a guest.

**Cause.** The TLS client of NBD checked only the certificate's chain.

**Fix.** It also requires the host of the address, and a role that may act as a gateway. That includes `admin`, which `credentials create`
gives to most names. A forwarding gateway also applies its revocations. Imports, restores and `bench` use the same client.

Accepting a gateway's certificate that names no host was rejected: `cluster init` issues those to gateways with a Unix socket, which run on
hypervisors.

**Cost.** A gateway whose certificate lacks its hosts, which the manual required and other NBD clients enforced, needs a new one before the upgrade.
A test's local cluster had that fault for its load balancer, so `dev up` now also names `127.0.0.1` and `localhost`.

**Test.** `test_relay_verifies_host_and_role`.
