# An attachment depended on the gateway that its URIs name

**Found by** models that tested 0.4.0. That gateway was an authority, where it should only be a first address.

| Symptom | Cause | Fix |
|---|---|---|
| No failover before the first open. | Only an open by that gateway recorded the default group. | The attach records it. |
| After the gateway's restart with another `group` or `nbd_tls`, new clients hung, and the running guest got `EIO` without end. | Each of its opens revoked the holder's lease, and its first success cleared the group. The holder's connections stayed open after `kNotFound`. | It remains a member, so it forwards. The group is never cleared. `kNotFound` closes the connections. If the TLS modes differ, a new URI names the holder. |
| `node remove` refused, and after `--force` every attach failed. | The attachment kept the name. | A volume that another gateway holds does not block the removal. The next attach assigns a member of the group. |
| OpenStack could not migrate a volume while the gateway was down. | The API did not return the other addresses. | It returns `failover_addresses`, and the connector passes them to `device add`. |
| A domain did not skip a revoked URI. | A refusal counted only at the URI's address or the holder's. | One with the tag of the relay's cluster counts at any address. |
| A read-only URI became the domain's. | `relay add` asked one address, and assumed a writable URI without an answer. | It asks the gateways that the host knows. Without an answer, it refuses to change a domain's URI. |
| After the gateway's removal, an idle relay with revoked URIs kept running. | Its check asked only the URI's address. | It asks all gateways that it knows. |
| `node remove` refused for a volume that no gateway had opened. | The cluster could not tell whether its clients have relays. | An attach that configures a relay with other gateways' addresses records that in its client (format 5). |

**Rejected.** Naming a running gateway in every URI: a relay's name depends on the address. Replacing a gateway that has only left the
group: once all have left, it is the only one that the older URIs can use.

**Undone.** A printed URI named a running gateway if the attachment's was unreachable. A model found two hangs of a direct owner with such a URI: `node remove` accepted
its gateway, and `must_stay_for_direct_owner` barred that gateway from a takeover. Both assume that a URI names the attachment's gateway. A fix must record each client's gateway.

**What remains.** While its gateway is down, a URI needs `--failover-address` on a host that knows
no other gateway. For a client of `relay add` or OpenStack, `node remove` still asks for `--force` unless the volume is open elsewhere: the cluster cannot tell
that it has a relay.

**Cost.** The first three need format 5. After a removal, a host
with an older URI of the attachment gets a second relay.

**Tests.** `test_uri_gateway.py`, and `test_device_gateways.py` for `device add`. `known_issues/test_gateway_of_uri.py` shows the first `device add`.
