# A journal stayed degraded while its gateway reached no storage node

**Found by** a model testing the core, on release 0.2.0.

**Symptom.** A gateway was cut from the storage nodes, but not from the metadata. Three nodes of its journal failed, and nothing
repaired it, although the workers and 11 hosts were healthy.

**Cause.** A segment is repaired by a destage, and only the holder of a map destages it.

**Fix.** If a destage that the shard has requested keeps failing for 5 s while 11 hosts are up, the gateway releases its lease. It
resumes when a worker has destaged the tail, or after 6 s without progress, and keeps its write buffer. The 5 s double after each
handover without progress.

A worker could instead have destaged a held map. That needs a format change, and a gateway's runs could then be newer than its tail.

**Tests.** `tests/cluster/tail_handover_test.cc`.

**Cost.** The volume's writes wait during a handover. Its [reads continue](reads-wait-during-handover.md).
