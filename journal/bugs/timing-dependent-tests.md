# Six tests could fail by timing

Found by a model reading the tests. Another model looked for each race, and injected it. All were in the tests, and none in the system.

| Test | Race | Injection | Change |
|---|---|---|---|
| `test_all_features_overlap_with_a_crash_of_the_full_cluster` | Without a leader of the cluster group, `status` has no capacity. That counted as an empty cluster, so a correct `ENOSPC` was an error. | With 4 metadata nodes paused, `status` gave 0 of 0 bytes. The test itself was not seen to fail. | `get_used_fraction` waits for a capacity. The checks of reclamation can no longer pass that way either. |
| `test_cluster_60_percent_full_takes_overwrites_of_three_times_its_capacity` | It compares two samples of resident memory, and a worker's depends on its jobs. | None succeeded. In 11 samples on a loaded machine, workers took 34 to 90 MiB, so the limit was at least 170. Other nodes varied by under 30 MiB. | None: further samples would let a peak pass. |
| `test_cluster_78_percent_full_takes_overwrites_during_and_after_a_pause` | With 11 usable hosts, one late heartbeat makes the health `unavailable`. The wait for a ninth fragment precedes all overwrites, and never failed. | A fourth node paused for 4 s | It asks again only while fewer than 11 hosts are usable. |
| `test_old_disk_and_stale_replicas_wait_for_paused_replicas` | A replica that answers `status` late counts as silent too. | A fourth replica paused during one `status` | It waits for the diagnosis, and requires `unavailable` of every answer. |
| `test_gateway_writes_while_it_is_cut_from_the_leader` | If leadership returns to the preferred leader before the cut, the gateway never uses the cut link. | A restart of the preferred leader, and a late cut | It cuts the preferred leader. A group without a leader no longer counts as a move. |
| `test_restart_of_a_storage_node_moves_almost_nothing` | A repair is due after an outage of 30 s, or sooner if a second node counts as down. | The restart delayed by 34 s | In those two cases it warns, and starts once more on a new cluster. Otherwise the limit is the same. |

Each of the last four failed with its injection before the change, and passed with it afterwards. A second reader found the
first versions of the third and the last change weaker than the old tests, and proposed the present ones, which had no injection.
