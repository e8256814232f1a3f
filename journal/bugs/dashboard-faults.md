# Ten faults of the dashboard

**Found by** a model that used it in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A volume of 8 MiB showed up to 48 MiB. | The column had the stored bytes, with garbage. | It has the used bytes, and those of the snapshots. |
| The latency peak missed a stall. | A request that completed between two reports was in neither. | `top` also returns each gateway's totals, which the page subtracts. The chart also plots a stall. |
| A drained node was missing. | The page dropped retired nodes. | It counts them as `status` does, and a search finds all. |
| Without a gateway, the health was `degraded`. | That was only a warning. | It is a problem once a gateway has registered, and the leader has confirmed the liveness. |
| A tolerance of 0 was gray. | All figures had one style. | It is red, and a line above the problems says so. |
| With an issued token, a lost quorum looked like a dead server. | The token's lookup took 30 s, and its error counted as no answer. | For the status it takes 5 s, and the page reports `unavailable`. |
| A token with a prefix got "use the admin token", and a revoked one was "invalid". | The page knew neither. | A header has the prefix, and the page remembers that its token was accepted. |
| A dead node in maintenance was not down. | One state hid the other. | It shows both. |
| An emptied page said "No volumes". | Its cursor stayed. | It returns to the last page with a volume. |
| At 390 px, the page scrolled sideways under load. | A label of the busiest volumes did not wrap. | It wraps. |
| A snapshot button took seconds. | It changed with the next listing. | It changes at once, and loads only the snapshots. |

The tests are in `tests/integration/test_dashboard_faults.py`.
