# `check` took 451 s on 500 machines

Found by a run on [500 machines](../scale-of-0.4.0.md). A model testing the limits found the cause.

| Cause | Fix |
|---|---|
| A fragment that cleaning deleted between two listings made its node defective. Over 3 such nodes started a walk of all maps. | A node counts only if the second listing confirms a loss. |
| So did the nodes of a rack that was down, although no stripe had more than 3 fragments there. | The shards get the unreachable nodes as `down_nodes`, and count the worst stripe. |
| The walk loaded one map at a time, and so did the searches for ancestors and for missing parents. | All shards are walked at once, with 16 maps each. Headers are loaded 256 at a time. |
| A node's garbage was queried in one shard after another, and the wait for orphans held one of 32 slots. | The queries are concurrent, and the wait holds no memory. Up to 128 nodes run at once, within 2 million fragments. |

A run on 100 machines then showed 2.4 million fragments, so 1,000 have 24 million. For each fragment, the client did a sort and two binary searches, and under
cleaning it fetched both listings twice. It now does one insertion and one lookup in a hash table. An absent fragment is first checked for garbage, and the
search for orphans sends the node a filter. That leaves 64 bytes of traffic for each fragment, instead of 128. This gain was counted, not measured.

In the simulator, before that second step, with 430 storage nodes, 50 shards, 40,200 volumes, 8,800 fragments and a delay of 50 ms at the client:

| State | Before | After |
|---|---|---|
| Healthy | 4.5 s | 0.8 s |
| A rack is down | Over 600 s | 1.7 s |
| A quarter of the nodes are down, and 195 volumes are unreadable | Not run | 103 s |

The simulator charges no CPU time. With real processes, 1,520 volumes, steady cleaning and a round trip of 40 ms, ten checks on a busy machine took
2.7 to 7.7 s. Before, two of seven took 73 s.

**What remains.** Volumes with a real loss are scanned one at a time, because a scan is repeated after any transient failure of the shared reader.

**Tests.** `CheckTest.FragmentThatIsReleasedDuringTheCheckMakesNoNodeDefective` and `FindsALossAmongManyVolumesWithoutARoundTripForEach`.
Each fails without its fix. They replace an integration test that measured wall-clock time.
