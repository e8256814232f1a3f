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

The API needed no new operation. A clone of a volume is a snapshot, a clone, a resize and a deletion, each with an idempotency key.
The client's limit of 16 concurrent calls keeps a burst below the server's 128 connections.

## Open

A whole OpenStack with Tempest, encrypted volume types, backups, and tokens that expire or are limited to a prefix. A clone of a volume
in one request would not leave its snapshot behind after a crash.
