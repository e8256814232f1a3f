# Mapped devices

## Problem

QEMU's NBD client keeps 16 requests in flight, so latency caps a guest's writes. Nova's disk parser also drops a Unix socket, and
`cinder-backup`, LUKS and `mount` need a block device.

## The kernel's NBD client

Debian 12's kernel has nbd and no ublk, so ublk was not measured. The kernel gets a socket of the relay, which already hides gateway
faults, and keeps its connections across its own restarts.

Random 4 KiB writes a second with fio, in an emulated guest with Linux 6.1, in three alternating runs:

| 200 ms of added latency | Depth 16 | Depth 128 |
|---|---|---|
| In a proxy before the gateway | 69, 68, 71 | 508, 518, 513 |
| By netem in the guest | 60, 61, 66 | 60, 61, 59 |

The second row was a wrong setup. 60 writes in each second are about 50 KiB for each round trip, which fits the TCP window of QEMU's
user network. The latency is that large so that the emulated CPU is not the limit. Real hardware has not been measured.

## Who acts for a device

The process that maps a device exits, but something must reconnect the device, grow it, and notice its removal.

| Option | Why not |
|---|---|
| A process for each device, as the relay's guest | If it and the relay die, the relay releases the lock. A new process is a new instance, so the kernel's resent writes could replace another host's later ones. |
| Release at the last close, with `NBD_CFLAG_DISCONNECT_ON_CLOSE` | It would end a migration by itself, but it also removes the device, and udev's probe is a last close. |
| The relay (chosen) | It needs `CAP_SYS_ADMIN`. Its unit denies mounts and namespaces in return. |

The guest's identity is a random token in its export name, which is also the device's `backend` in sysfs. The kernel checks that
in each reconfiguration, so a reused index is never affected. The instance lives exactly as long as the device.

Each device has its own relay. A libvirt domain gets the last URI of the attachment's relay, and an `unmap` would have revoked that.

## Growth

| Option | Why not |
|---|---|
| A new socket for the kernel | It resends the unanswered requests only at its 30 s timer. |
| Polling with handshakes | Each is a TLS handshake and a request to the shard. |
| The gateway closes the relays' connections | `guest resize` detects a migration by those connections. |
| `REFRESH_SIZE` every 2 s (chosen) | The gateway answers from memory. A resize ends its lease, as a change of the limits does, so that it learns the size. |

## Details

- Only the kernel knows whether a device is open: `O_EXCL` misses QEMU. `unmap` sets the flag above, opens and closes the device, and
  clears the flag if the device is still there.
- A closed socket makes the kernel wait. So a relay that restarts with a revoked URI keeps the connection, and fails each request.
- A forced attach numbers its clients from 0 again. `unmap` therefore revokes its number only after the gateway has accepted its URI.
  A forced attach between those two requests is not excluded; the revocation would have to name the attachment.
- libnl is linked statically, like the other libraries, so that storage hosts need no further package.
