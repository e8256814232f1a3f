# The commit point of a write

## Problem

A write has two durable steps: 11 fragments, then one map update in a Raft group. The gateway must
apply it exactly once and in order through lost replies, leader changes and its own session's
expiry, and must tell the client the truth about it. The options below were reasoned, not measured.

## When to acknowledge

| Option | Why or why not |
|---|---|
| After the 11 appends; update the map later | Saves one round trip. But takeover, snapshots and hedging would each need a protocol that seals the journal and finds its end. |
| After the map commit (chosen) | The shard's log is the only order. A fenced gateway's fragments are plain orphans. |

## Exactly once

The first design numbered commits per session. The shard then has to keep each commit's outcomes
until the gateway has seen them, and one lost commit blocks every volume of the session.

Chosen: each map's part of a commit names the version that it extends. Under one epoch a map has one
writer, so "the version already covers these entries" means "applied earlier", and the shard keeps
nothing for deduplication. A commit that overtakes its predecessor is answered with OUT_OF_ORDER and
sent again.

This has a trap, found on paper. After a rejected commit, the gateway cannot reuse its version
numbers: a delayed copy of a later commit could take them, and the new commit would be mistaken for
its repetition. So every failure takes the same path. The hold ends, the gateway opens the attachment
again, and the new epoch stops whatever is still in transit.

## Unknown outcomes

Writing unanswered requests again after a reopen is wrong, although each write is idempotent. With
two writes A and B to one block, both applied, a reader could see B, then A, then B. Serializing
writes to a block would avoid that, but the hottest block of the main job gets about 1,300 writes a
second (calculated), more than one round trip at a time can serve.

Chosen: a write knows its versions before it is sent, so the version of the reopened map says exactly
which writes were applied. That needs proof that nobody else wrote in between. Comparing session
identifiers failed as a proof, because an open can be applied in a session that closes before the
reply arrives. Each open volume therefore has a random holder token, and a reopen fails unless the
attachment's last holder had that token.

If the reopen is refused while an outcome is unknown, neither success nor EPERM would be true. The
gateway closes the connection without a reply.

## Destaging past the prefix

A destage was first meant to drop only blocks that are overwritten inside the destaged prefix. Commit
replies carry the map's last snapshot version, so the gateway knows for certain when an overwritten
block is in no snapshot, and no later snapshot can contain it. It frees the block at once and never
destages it. The window for absorbing overwrites becomes the whole tail, and hot blocks stay in the
journal.
