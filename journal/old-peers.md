# No code for peers of 0.1.0 and 0.2.0

## Problem

Release 0.3.0 could run beside 0.2.0, and return to 0.1.0. Each missing method or field of those releases had a
fallback, which only their executables could test, and CI built both.

## Options

| Option | Result |
|---|---|
| Delete every comparison with format versions 2 and 3 | Wrong. Many are in the state machines, where they make an old log replay as it did. |
| Raise every disk and group to version 3 at the start, and delete the writers of the older formats | Not built. At version 1, a command advances a history that may have been rolled back, so the activation cannot come first. Until it does, the writers are needed. The simulation would also lose its only source of old logs. |
| Refuse old peers, and delete the fallbacks for their messages | Chosen. |

So the comparisons that decide what is stored remain. They keep "version N is what release N reads" true, on which the
refusal of a newer disk depends.

## The refusal

0.2.0 and 0.3.0 share the protocol `caldera/2`, so TLS cannot tell them apart. Requests of 0.2.0 have 0 as
`newest_format_version`, and every role now refuses them, except on the bulk lanes, where 0.3.0 sends 0 too. A response names no
version, so a new node cannot recognize an old server. `node safe-to-stop` therefore refuses a rolling restart below
version 3, and the manual stops all nodes before the package is installed.

## A wrong guess

The wait for a view with storage nodes in `ClusterClient::find_shard` named 0.2.0 as its reason, but a unit test requires it of
any leader. It stays.

## Recoveries

A recovery activated the newest format, because it needs version 3. With version 4, that would have blocked it in the middle
of a rolling upgrade, and ended the option of returning. It now activates version 3.

## What is left

Fallbacks for 0.1.0 and 0.2.0 remain in `management/recovery` (the checks of releases), in `raft` (`has_configuration_index`),
in `format_export_name` (leading zeros, which must still be parsed) and in `replicate_clients`. Search `src` for `0.2.0`.
