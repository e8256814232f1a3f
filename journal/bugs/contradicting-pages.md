# Pages contradicted each other and the promises

Found by models reading the manual. A model checked each case on a local cluster, except where the table says otherwise.

| Subject | The product | The pages now |
|---|---|---|
| Discards on a full cluster | 541,696 discards of single blocks succeeded on a full cluster with a snapshot. By the code, they get `ENOSPC` only once their reserve is used up while destaging lacks space. A discard of a part of a block is a write. | All promise discards of whole blocks. The bound is a known issue. |
| Discards with 10 hosts | With a write buffer of 16 MiB, they wait after 143,360. | The same known issue, with `known_issues/test_discards.py`. |
| `EIO` | By the code, it means lost data, or a fenced write that may have been applied. | The runbook, which named only the first, has both. |
| Revoking a URI | With a connected writer, `volume detach` fails and revokes nothing. After `--force`, `attach --force` or `snapshot detach`, the next request of an open connection gets `EPERM`. | The advice for a leaked URI has `--force`. |

Several fixes had also added their remaining limits to the manual as if those were intended. The manual now calls each a known issue, and the README lists it.

**Why the bound on discards stays.** Each is an entry in the memory of the gateway and the shard, and only a destage, which needs 11 hosts, removes it.
