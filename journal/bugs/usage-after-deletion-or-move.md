# Usage omitted live data, and misnamed moved clones

Found by two models, one testing everyday use and one testing moves between shards.

| Symptom | Cause | Fix |
|---|---|---|
| After the deletion of a busy volume's oldest snapshot, 32 MiB were billed as 8 KiB for 10 minutes. | The next version's measurement counts only the blocks written after the deleted one. | The figure includes the blocks that it keeps of the deleted versions. It is exact for the oldest versions and for one later version, and otherwise an upper bound until the next measurement. |
| `trash list` showed 0 bytes for a moved volume. | It omitted the maps in earlier shards. | It shares that step with `volume list`. |
| `dependents` named a moved clone `@deleted:1.3.1`. | The direct child is the map that the move left. | The listing follows the moves. `volume usage NAME` asks the other shards for up to 5 s. |

No format changes. The test is `tests/integration/test_reported_usage.py`.
