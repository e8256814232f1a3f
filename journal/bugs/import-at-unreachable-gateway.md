# Imports and restores chose a gateway on another host's Unix socket

Found by a model testing backups (backup 3). Every second restore failed after its whole timeout.

**Cause.** The temporary volume was attached like any other, in rotation over all running gateways.

**Fix.** If the first connection fails, the volume is attached at each other gateway in turn. Comparing addresses would not do, because
several hosts can use one socket path.

**Test.** `test_import_uses_a_reachable_gateway`.

The first fix tried only the groups once any had a running member, as a model testing the operator's tools showed. The gateways
themselves now follow (`test_import_beside_group.py`).
