# A displaced guest reconnected with a later URI

Found by a model testing the fixes for delayed writes.

**Symptom.** After another attach and a restart of the relay, a displaced guest of the unnamed export overwrote its
replacement's block, and fenced it.

**Cause.** The unnamed export, which libvirt uses, selected the newest URI for every connection.

**Fix.** The relay stores the URI that each process got, and uses it for its reconnections,
until that process sends `DISC` or exits.

**Cost.** One small file write when such a guest starts. If the host's disk is full, the guest still starts, and the
relay logs a warning.

**Tests.** `test_displaced_guest_of_the_default_export_stays_displaced`,
`test_reconnection_does_not_give_an_idle_guest_a_later_uri`.
