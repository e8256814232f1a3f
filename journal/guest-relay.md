# Guests connect through a local relay

## Problem

Both faults were reproduced with the 0.1.0 binary and Linux guests that commit to SQLite on ext4:

- libvirt 9.0 drops `<reconnect>`. After a gateway restart, the guest aborted its journal.
- With the printed QEMU arguments, the gateway was frozen, killed and started while its FIN and RST
  packets were dropped. The guest committed nothing in the 70 s that we waited. Its requests had been
  acknowledged by TCP, so QEMU had nothing to retransmit, and QEMU 7.2 has no request timeout.

The same settings put the secret on QEMU's command line, and paused a guest for good at ENOSPC.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Lower `tcp_keepalive_time` | Not a default, and libvirt 9.0 still cannot reconnect. |
| `<qemu:commandline>` in the domain | Restores reconnection, but not the timeout, and hides the disk from libvirt. |
| A restarted gateway provokes resets of its former connections | Needs durable state in the gateway, and does nothing if the host never returns. |
| A gateway on every hypervisor | Gives each cluster credentials, and its restart still breaks a libvirt guest. |
| One relay for each host | An upgrade or a crash hits all guests, and libvirt's cannot wait for it. |
| **One relay for each attachment** | A failure affects one disk, and an upgrade leaves it running. 1.8 MiB of anonymous memory after a load test. |

The relay is the gateway's NBD server over a client that reconnects, which imports and restores use
too. It sends nothing while idle. After a second without a reply it sends a flush, which a gateway
answers at once, so a stalled cluster does not look like a dead gateway. A gateway stops reading for
up to 32 s under a rate limit, so the 10 s timeout doubles up to 40 s when it recurs.

The libvirt element has no export name, and the socket's name depends only on the attachment, so that
`virsh migrate` needs no new XML. The price is that the socket's owner is the only access control.

[The independent check](independent-check-clients.md) added the order between the guests of one relay,
and the refusal of displaced settings.

## Measurements

Single runs under TCG, on a 32-core machine with a load average near 45.

| Fault | From the gateway's start to the next commit |
|---|---|
| Silent crash, no reset ever arrives; QEMU | 7.2 s |
| Silent crash, all packets dropped for 1, 15 and 70 s; libvirt, root's daemon | 6.4, 3.8 and 0.8 s |

`virsh migrate` between two root daemons in separate namespaces worked with unchanged XML. That guest
was suspended for the copy, because of TCG's dirty page defect; running guests migrate in the QEMU tests.

The cost of the extra hop is not established. Cached 4 KiB reads, three alternating runs of 2 s with a
development build, gave 49,000, 51,000 and 45,000 a second directly at depth 16, and 15,000, 54,000
and 48,000 through the relay. At depth 1, noise dominated: 1,500 to 3,700 against 500 to 16,000.

The systemd units passed `systemd-analyze verify`, but neither they nor the AppArmor rule have run:
the machine runs neither.

## Online resize

`blockdev-reopen` works on QEMU 7.2 if a raw node sits above the NBD node, as libvirt has it: add a
second NBD node, reopen the raw node onto it, and call `block_resize` with the size that it now has,
which notifies the guest. libvirt tracks nodes by name, so the swap is done twice. Guests of both kinds
grew a mounted ext4 from 1 to 2 to 3 GiB while committing.

## Wrong guesses

- The first silent crash test dropped packets only around the kill, and that schedule did not stop
  0.1.0 either: its guest resumed in 0.8 s, probably because the kernel retransmitted the dead
  process's FIN. The test now drops FIN and RST until the guests have continued.
- A test waited in vain for a libvirt domain to pause after its relay was killed. It had been resized
  before, and the node that `guest resize` adds has `reconnect-delay`, so it waited and recovered.
