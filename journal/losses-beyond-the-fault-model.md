# Losses beyond the fault model

A model examined these again, by reasoning. No code was written for them. Each ends in `EIO`, never in stale or wrong data.

| Loss | Why no change removes it |
|---|---|
| Four storage disks roll back, and data that was moved since is unreadable. | [Proved](storage-rollback.md): the cluster cannot tell a run with copied disks from one without, and must delete each source in finite time. A fixed retention was built, and only moved the loss. |
| Four disks lose a stripe before its commit, and the block gives `EIO` although the write was not acknowledged. | The disks can be destroyed after the last check of any protocol, and before the commit applies. Falling back to the previous version would be a stale read if the write was acknowledged, which the metadata cannot know: the reply may or may not have been lost. |
| Retained sources end after 7 days or under pressure. | They exist only after over three disks were exchanged. An original can return after any time, and with repair each exchange would keep one more full copy, so any finite space has a schedule that exhausts it. During the 7 days, [copies make up for their failed nodes](bugs/unrepaired-sources.md). |
| A wrong cell has a valid checksum. | Its writer's memory was faulty. One such cell is visible only in the parity, which `check --deep` compares. A background comparison would find it sooner, but prevents no read of it. |
| Damage to a log's last batch passes for a torn write. | Both leave the same bytes, so only a second durable write before each acknowledgement could tell them apart. It costs one of the 11 fragments, which the shard then repairs. |
