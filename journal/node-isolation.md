# Each node reads only its own secrets

## Problem

All units ran as `caldera`, and the keys were readable by that group. A storage node could read the full-access key, the
admin token and the disk of a metadata node on its host.

## Options

| Option | Why not |
|---|---|
| `LoadCredential=` | With one user, a node still reaches the others' files through `/proc/PID/root`, and their state directories. |
| A user for each role | Nodes of one role still share their secrets, and an upgrade must change the owner of each `data_dir`. |
| `DynamicUser=` | The udev rules and each `data_dir` outside `/var/lib/caldera` need a fixed owner. |
| Mount and user namespaces | Chosen. |

Each unit mounts empty file systems over the three shared directories, and binds its own files into them. The kernel allows
access to another process's memory and root directory only within one user namespace, so `PrivateUsers=` closes that path.
No disk changes its owner, and the executable of 0.3.0 needs nothing that the new units hide.

## Limits

Nodes can still signal each other, and the storage nodes of a host can open each other's devices. A file outside the three
directories is not hidden. A model examined these ways to narrow that, and built none:

| Option | Why not |
|---|---|
| `PrivatePIDs=` | It needs systemd 257, and Debian 12 has 252. |
| A filter of `kill` | `abort()` needs `tgkill`, which reaches other processes too. |
| `DeviceAllow=` | The unit is a template, and only the node's configuration names its devices. |
| The caller's address and serial number in a command's audit record | An admin's program can omit the record, since each change is a request of its own to any shard. Only a record of every request, at every leader, would bind it. |

## OpenSSL

With the shared library, `needrestart` would restart all nodes of every host after an update of `libssl3`, so the package
excludes its units.
