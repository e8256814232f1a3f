# Commands of 0.2.0 changed a finalized cluster

Found by a model testing upgrades. `node drain`, `volume create`, `volume rename` and `volume-group set` of 0.2.0 succeeded
at format version 3, with the checks of 0.2.0.

**Cause.** Only `ClusterClient::apply_view` checked the format version, and these commands need no view. Neither the handshake
nor a frame named the caller's release.

**Fix.** A request's header carries its sender's newest format version, in the upper half of the lane. A metadata node refuses an
administrator's method to a sender that does not support the cluster's format. Release 0.2.0 only tests that field for the two bulk
lanes, so requests on those omit the version, and are not checked.

A refusal of requests without a request index was rejected: it would also fail a new command that overlaps the finalization.

**Test.** `test_old_commands.py`.

Release 0.2.0 forwards no management request, so `ForwardRequest` needs no check.
