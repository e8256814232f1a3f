# A relay's restart keeps its guests' connections

## Problem

libvirt 9.0 cannot make QEMU reconnect. A killed relay of 0.3.0 paused its domains, and the next one
polled `virsh` to resume those that had written. A relay could not be upgraded under a guest.

## Options

Only the last was built. The others were rejected by reasoning, without a test.

| Option | Verdict |
|---|---|
| `reconnect-delay` through `<qemu:commandline>` | Hides the disk from libvirt. |
| Replace the NBD node after each start, as `guest resize` does | Taints the domain, needs access to libvirt, and leaves a window. |
| A front process that proxies the requests | Another hop, and a kill of the front process has the same effect. |
| systemd's descriptor store | Absent for unprivileged users and in containers. |
| **A second process that only holds descriptors** | No hop. The relay replaces it if it dies. |

An open socket is not enough: the relay may die after it has read a request, or within a reply. So each
connection's bytes pass through a memfd, which the store holds too. The difficulty is a SIGKILL between
a system call and the update of an offset. `recvmmsg()` and `sendmmsg()` remove that window, because the
kernel stores their byte counts in the memfd. Every other change is one store of an index. The cost is
one more copy of each payload, which has not been measured.

The `virsh` resumer remains for relays of 0.3.0, and for a kill of both processes. With the ownership
lock it may also resume a domain that has not written.

## Guest identity

A guest is a process: the inode of its pidfd, which is the same in all PID namespaces from Linux 6.9, or
else its PID and start time. The start time is the only value that is still read from a guest's `/proc`
entry. The record of a guest is durable before its first write, because a host that loses power must
release its locks at the next boot.

A guest ends with its last `DISC`, unless it has lost a connection that it has not replaced. The relay
cannot distinguish a replacement from an additional connection, such as that of `guest resize`. A fenced
guest that closed an additional one was therefore released, and wrote again as a new guest. Its record
now stays until its process exits. The same sequence [released an idle owner's lock](bugs/release-by-another-connection.md).

## Migrations

`python3 -m soak.migrations SEED COUNT 4`, with QEMU 7.2 and libvirt 9.0, on a machine with four runnable
threads for each core. Each migration overlaps one kill. Seeds 31 to 33, with 72 each:

| Kind | QEMU | libvirt |
|---|---|---|
| Completed | 18 | 29, and 1 that failed during a kill of a relay, so the guest stayed |
| Cancelled | 18 | 30 |
| Failed, by a kill of the destination | 18 | 24 |
| Reversed, which is two migrations | 18 | 24 |
| Source resumed after the switchover | 18 | |
| `volume handover` beside a running source | 18 | |

The kills were 91 of relays, 22 of relays with their stores, 50 of the gateway and 53 of the leaders. No
surviving guest had an error, a wrong block or a hang. Neither had one in 96 migrations with seeds 21 and
22, or in 216 with seeds 11 to 13, on earlier commits. Those 216 had no cancelled libvirt migration: SIGINT
did not stop `virsh`, and the guest had too little memory in use. In the very first run, libvirt refused all
of its migrations and the script passed, so it now asserts the outcome.

## Settings that outlive an attachment

A rollback needs a detach, and a relay's name has the attachment's number, so a libvirt domain no longer started.

| Option | Verdict |
|---|---|
| The volume's identifier in the URI | QEMU 7.2 refuses a query in a TCP URI, and `relay add` of 0.3.0 refuses another export name. |
| One relay for each volume | Running domains have the old path, which a migration's destination must also serve. |
| A rollback without a detach | A disconnected guest that has not written would continue on the changed disk. |
| **A link, named by the serial number that the gateway or the attach reports** | Chosen. Relays keep their names. |

A revoked guest would reconnect through a changed link as a new guest. So the link stays while the previous relay has the record of a
running guest, and that relay keeps its records until then.

## Open

- The store does not hold the listening socket, so libvirt cannot start a domain while its relay is down. Holding it was not built, after one
  experiment: beside a process that only listens on that path, a relay of 0.4.0 exits with "Address already in use". A return to that release would then hang the running guests,
  to spare a starting one the 100 ms in which systemd restarts its relay. It would not cover a kill of both processes either.

## Wrong guesses

The first design committed a batch of replies, and then marked their requests by cookie, again after a
restart. That is not repeatable once QEMU has reused a cookie. A mark is now the number of its batch,
and counts only when that batch is committed.

The end of the handshake was sent before the store had the connection, so a kill between the two left a
new libvirt domain with a dead socket. It now passes through the log, like a reply.

The log was thought to be all that a restart needs. A write to a shared disk also needs its
[identifier](bugs/shared-write-applied-twice.md), or it applies twice. With it, `soak.resent_writes` saw no
violation in 100 rounds of relay restarts.
