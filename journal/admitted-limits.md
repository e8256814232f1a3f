# Admitted limits that were examined and remain

A model examined these by reading. None was reproduced or attempted then. The first and the third now have expected failures, in `disk_damage_test.cc` and `damage_test.cc`.

| Limit | Why it remains |
|---|---|
| Damage to a log's last batch passes for a torn write. | Both leave the same bytes. Only a second durable write before each acknowledgement could tell them apart. It takes a stop within 100 ms of the batch, and counts as one old disk. |
| A torn batch can pass for an inverted bit. | Its cells then fail their own checksums, and are repaired. |
| No background check finds a wrong cell with a valid checksum. | It takes faulty memory in a writer. `check --deep` finds it. A background job would be new, and send all data over the network. |
| Damage to a log's index records stays unknown after `check --deep`. | From format version 2, one such sector costs nothing, and each scrub pass rewrites the index. |
| A gateway's credential can damage any volume, and register as another gateway. | It needs capabilities for each volume, and names in the certificates that released clusters lack. |
| Credentials of 0.1.0 have full access until they are revoked. | They name no role, and the upgraded nodes still use them. |
| NBD and HTTPS clients accept a revoked certificate. | They are other programs, and the cluster publishes no revocation list. |
| An authority of 0.1.0 fails strict verification. | Its certificate lacks the extensions, so it must be replaced. |
| Stalls under a starved cluster leader, during checkpoints and group snapshots, and of 1 to 2 s without a known cause | They end by themselves, and were not analyzed again. |
