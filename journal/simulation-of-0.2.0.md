# What the extended simulation finds in release 0.2.0

The simulation had passed tens of thousands of seeds with the worst bugs of 0.2.0. Its new faults and checks were applied to
commit 769a0e2, to show that they would have found them. "Alone" means that each seed had only that fault.

| Bug | Fault and check | Result at 769a0e2 |
|---|---|---|
| [A job commits degraded chunks](bugs/degraded-job-output.md) | `empty_disk_in_job` alone. No edit references a fragment that was erased over 3 s before. | 4 of 50 seeds: a flattening, two destages and a compaction |
| [A late open](bugs/late-open.md) | `requests_after_takeover`, and the model of the blocks | 1 of 500 seeds |
| [A late map response](bugs/late-map-response.md) | `reordered_map_loads` alone, and the model of the blocks | Seed 294, the only failure before the run was stopped. Its log shows a parent's tail that moves back. |
| [Hung disks](bugs/unusable-storage-node.md) and restart loops count as up | The progress round | 7 of 150 seeds |

**Failed attempts.** `late_messages` delays random methods, and found neither late message in 400 seeds. Delays of a worker's
responses by 1.5 s or more only made its jobs time out. With 0.7 s and no pause, no edit came 3 s after the erasure.

**The progress round's own faults.** Its first version accepted a status without degraded chunks before a hung disk had been
detected. It also starved a flattening with a leader return delay of 1 s beside a restart loop of 2 s, so it uses the shipped 30 s.
