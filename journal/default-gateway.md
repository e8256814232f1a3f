# The default gateway of an attach

## Problem

`volume attach` spread new attachments over all gateways that the cluster counted as up. With a gateway on each
hypervisor, it printed another host's Unix socket and exited with 0. It also chose a gateway that had died less than
a heartbeat timeout ago.

## Options

These were compared by reasoning; only the chosen one was built.

| Option | Assessment |
|---|---|
| Attach, open the export, and force another attach if that fails, as `volume import` does | Exact, but a forced attach is safe only for a private volume: another command may have joined the attachment. It also takes a lease on each of thousands of volumes. |
| Check that the socket file exists | Hypervisors share one socket path, so it exists everywhere. It misses dead TCP gateways. |
| Read the NBD greeting | A busy gateway would time out, and the greeting does not name it. |
| Connect, and for a Unix socket or loopback address also bind the host of the gateway's RPC address | Chosen. The kernel answers both, so load does not change the result. |

Only the selected gateways are probed, and all others only after a failure. The probe decides preference, never safety.
If no gateway is reachable, the command warns and succeeds, because an administrator's workstation often prints URIs
for other hosts.

## Limits

- A frozen gateway accepts connections, so it is skipped only once it counts as down.
- The API's server cannot probe from the client's host.
- One test named a group address that it did not own, and one test and a benchmark named a host that does not resolve.
  They had to change, since `attach` now connects there.
