# A shard's recovery removed volumes from their group

**Found by** a model testing the recovery commands on real processes.

**Symptom.** A volume silently left its volume group if a recovery undid its rename, or lost it until a second recovery.

**Cause.** The reconciliation removed and added names, and the membership belongs to the name.

**Fix.** The directory keeps the membership of a removed volume under its identifier, until the volume returns or the group is set
again. The reconciliation logs all removals before the additions.

**Tests.** `SecondRecoveryTest.*Group*`.

**Cost.** A new record in the cluster group's checkpoint, in format version 3. Every recovery activates that version first, and entries of
earlier versions apply as before.
