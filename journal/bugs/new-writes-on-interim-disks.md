# New writes landed on over three interim disks

**Found by** a model that started 6 of 14 nodes on blank disks or copies, wrote, and put the originals back. Reads of acknowledged writes then waited or got `EIO`.

**Causes.** The limit of three provisional nodes was only a weight, among the candidates of one choice. A hedge excluded a node that was 4 ms late, and took a fourth provisional one.
And the journal kept a placement from before the restarts, since a copy of a disk has the same identifier.

**Fix.** `NodeSelector` checks each finished choice, and chooses again with a hard limit if it has over three. It prefers a suspect to a fourth, and refuses a hedge that would need one.
The journal reviews its placement for this at each view.

A hard limit from the start would have bypassed the copysets whenever most nodes are provisional, as after a power loss.

**Cost.** With exactly 8 other hosts, writes wait for one that is late, or that has died and is not yet down in the view.

**What remains.** The rack limit still takes precedence. A gateway learns of a restart only with its next view. An old copy that lacks no fragment counts as a plain restart.

**Tests.** `ProvisionalNodesTest`, `JournalPlacerTest` and `NewWritesTest`.
