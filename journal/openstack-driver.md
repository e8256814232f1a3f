# The OpenStack driver

## Problem

Cinder has a plug-in interface for volume drivers. os-brick and Nova have fixed tables, and the package must not patch them.

| Part | Choice |
|---|---|
| Nova | A subclass of its libvirt driver answers for one volume type. Nova loads drivers only from `nova.virt`, so the package adds one file there. That is why it is a Debian package, and not a wheel. |
| os-brick | The driver adds one entry to the table that `get_connector_mapping()` returns. `cinder-backup` loads no driver, so its `backup_manager` does that. |
| Images | Cinder's image-volume cache, instead of a `clone_image()` with its own snapshots, which would need its own eviction. |
| Groups | Only in Cinder. An atomic snapshot of named volumes needs no group in Caldera. |
| Detach | By the client's `host`. `terminate_connection()` gets a connector and no attachment, and Cinder's own connections have none. A host with another attachment keeps all its clients, because they cannot be told apart. |
| Credentials | Compute hosts get only a URI. Its key is `uri_secret`: with `secret_uri`, oslo's `mask_password()` left it in the text. |

The client's limit of 16 concurrent calls matches the operations that a server runs at once.

## A whole OpenStack on one machine

The test machine has neither KVM nor the kernel's NBD client, so each host that maps a volume is a QEMU guest, and an instance is
emulated twice. The times are single observations, on a machine with 2 to 6 runnable threads for each core.

| Tried | Result | Now |
|---|---|---|
| All of Cinder in an emulated host | It starts in 3 minutes, and each first use of privsep takes 1. A creation then takes 0.6 s. | A second `cinder-volume` on the controller runs the tests that map nothing. |
| Debian's Linux as the instance, as in the other guest tests | It had not read its disk after 4 minutes. | `guest.c`, which needs no operating system. It boots from the volume. |
| A kernel as a Glance image of the format `aki` | Nova 26.2 refuses it on the destination of a migration. | No kernel |
| Three emulators in the session of the test | They shared one scheduler group, and got 0.3 cores each. | A session for each |

## What it found

| Finding | Change |
|---|---|
| A volume from an image with 9 MB of data stored 1 GiB, and took 97 s. Linux 6.1's NBD client cannot send a request for zeros. | The driver discards the range, and copies only the data. The discard is for a reimage, where the volume has old data. |
| A clone of a volume took four requests, and a crash left a snapshot. | [One request](platform-api.md) |
| A detach could revoke a client of a later attachment. | It names the attachment. |
| os-brick's links for encrypted volumes need `/dev/disk/by-id`, and its error path then fails too. | The test's hosts, which have no udev, create it. |
| Barbican refused Nova the key for the extension of an attached LUKS 2 volume. | A policy rule in the test |
| Neutron answers 500 if its first query lists ports. | The setup first lists networks. |
| Nova recorded one of two cancelled migrations as `failed`, after QEMU reported a broken pipe. | The test accepts both states, and checks the guest and the clients. |

Of the four Tempest tests that failed at first, the extension of a LUKS 2 volume needed the policy rule, and `test_volume_extend` a host
that can map its image. One met a volume type of an interrupted run, and one a `cinder-volume` that another run had disabled.

## Open

Backups read and restore every byte, because Cinder's chunked driver knows nothing of holes. Caldera's own [backups](../docs/backups.md)
do. Detecting zeros in the gateway would make restores thin, at a cost for every write, which was not measured.
