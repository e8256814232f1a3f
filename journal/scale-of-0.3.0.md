# 1,000 storage nodes and 40,000 volumes on one machine

The only run on 1,000 machines failed its commands and checks. No such fleet was available again, so `bench/midnight` got a loss
of hosts and a flapping rack, and ran once at commit b4a80f5, beside compilers and other test clusters.
[Scale](../docs/scale.md#with-40000-volumes) has the command, and [another entry](figures-before-0.5.0.md#1000-storage-nodes-with-40000-volumes) the results. It passed at the first attempt.

- Just after the killed nodes had restarted, one `status` found no leader for 9 of 16 shards. The next, 10 s later, found all.
  The cause was not analyzed.
- Reading all snapshots took 216 s, and `check --deep` 399 s.
- Creating and attaching 10,000 more volumes took 33 s, just after the last flap.
- One machine has no real network, and its failures are signals. The run says nothing of 1,000 machines' load on the cluster group.
