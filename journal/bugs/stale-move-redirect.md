# A move between shards made a shard refuse a valid attachment

**Found by** a model testing moves of release 0.4.0.

**Symptom.** After a partition of 3 s during a move, the only guest of a volume got `EPERM` for good. Without any fault, a URI was
refused while its volume returned to a shard that it had passed through.

**Cause.** The shard's server chose between a refusal and a redirect from the replica's state after the open had failed. A deposed leader
replaced its loss of the leadership with an outdated redirect, which a gateway takes as final. And an import could erase the
record of the move between the refused open and that choice.

**Fix.** A redirect follows a read barrier. A refusal becomes `kBusy` if the attachment has arrived during the request. A new error
code for redirects was not needed, so the fix also protects gateways of 0.4.0, and does not wait for format version 5.

**Cost.** One read barrier for each redirect of a gateway.

**Test.** `move_redirect_test.cc`.
