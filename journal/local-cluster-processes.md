# Tracking the processes of a local cluster

## Problem

`dev status`, `dev start` and `dev down` have no supervisor to ask. Fault tests kill a node, often
leave it a zombie, and start it again at once. A wrong answer either signals an unrelated process or
leaves a node down.

## Options

| Option | Outcome |
|---|---|
| A pid in a file, probed with signal 0 | Takes a zombie or a reused pid for the node. |
| A pid with its start time from `/proc` | Also needs the boot identifier, and a copy of the directory would claim the original's processes. |
| The node holds a record lock on its pid file | Chosen. The kernel names the holder and releases the lock at exit. It also prevents a second start. |

Only the last was built. The lock outlives SIGKILL until the process has closed its files, so a
pending SIGKILL also counts as not running. Before a restart, `dev start` waits until the pid file,
the listening addresses and the disk's lock are all free. Signals go through a pidfd.

Whether a node listens is probed with `bind`, not `connect`, because tests firewall nodes.

## What failed

The first end-to-end write crashed the gateway inside ISA-L. Both `libisal.so.2` and `libcrypto.a`
define `gf_mul`, and the executable exported OpenSSL's. Only an executable that has both TLS and the
erasure code shows it. The link now hides libcrypto's symbols, and the erasure code does not call
`gf_mul` itself.
