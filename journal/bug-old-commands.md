# Commands of 0.2.0 change a finalized cluster (open)

Found by a model testing upgrades. `node drain`, `volume create`, `volume rename` and `volume-group set` of 0.2.0 succeed
at format version 3, with the checks of 0.2.0.

**Cause.** Only `ClusterClient::apply_view` checks the format version, and these commands need no view. The server cannot
refuse them, because neither the handshake nor a frame names the caller's release.

**Options.** No fix has been tried. A refusal of requests without a request index would also fail a new command that
overlaps the finalization. A new ALPN version would identify the caller, but `ForwardRequest` must then pass it on.

**Test.** `test_old_command_fails_after_the_finalization` in `known_issues/test_old_commands.py`.
