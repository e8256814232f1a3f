# Roles and revocation of credentials

## Problem

In 0.1.0 any certificate of the authority could call any method, so the file on a hypervisor could delete
every volume. The only remedy for a leak was a new authority and a stop of the cluster. A client with
another cluster's files was told that there was no quorum.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where do the rules live? | In each `Method` constant; in one table above all modules, passed to each server and client; in one table in `rpc`, by identifier | The last. It can be audited on one page, and no server can be built without it. It repeats the identifiers, so a unit test compares it with the declarations in the source tree. |
| Are servers checked too? | Only callers; both | Both. Otherwise a gateway that takes over a metadata node's address receives Raft messages, and the attachment secrets in them. Requests are queued before the handshake ends, so the check is in the TLS stream. |
| What may a metadata node do? | A list of its own; everything | Everything. It stores the secrets and serves the API, so a list would protect nothing. |
| The role of `credentials create NAME` | Required; always `admin`; from the name | From a name like `gateway-3`. Other names [require it](bugs/default-admin-role.md). |
| Is the name bound to the node? | Yes; no | No. 0.1.0 documents that any name is accepted. The role in a heartbeat is checked. |
| How does a revocation spread? | A CRL file on each host; the cluster view | The view, which every process polls already. The set only grows, so sources merge in any order. |
| Does a node store it? | Wait for a view before serving; store it | Storage nodes put it in their checkpoint, because they must serve reads and recoveries without the cluster group. Gateways and workers have no disk, and close inbound RPC connections until their first view. |

A server tests one bit for each request, and a client reads one table entry and tests it. The cost was
not measured.

## What went wrong

- The first version replicated revocations, but did not put them in the view. Only the metadata nodes
  refused the credential. `credentials revoke` exposed it, because it waits for every node to confirm.
- A missing permission can hide in background work that retries. The integration tests therefore fail if
  any node has logged a denial.

## Not solved

- A gateway or a worker can load any map and read any fragment. That needs capabilities for each volume.
- A metadata node without a replica of the cluster group does not store revocations.

## Narrowing a gateway's access

A model examined three ways, and built none. `known_issues/test_credential_limits.py` shows the registration under another name.

| Option | Why not |
|---|---|
| Load only the maps of opened attachments | A storage node serves any fragment by its name, and the names are consecutive. Storage nodes would need capabilities, which are a new protocol. |
| Require the node's name in its certificate | Released certificates may have any name, so an upgrade would lock nodes out. |
| Bind a name to the first serial number that registers it | The replacement of a credential would then need a new command. |
