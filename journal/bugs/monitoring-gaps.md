# Gaps in the monitoring

**Found by** the models that wrote these parts, as notes in this journal.

## Fixed

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One stuck request was not reported while others of its kind completed. | Only the time of the last completion was kept. | Operations belong to one of two generations. The next starts when the previous has ended, so its start bounds the oldest age. | `DiskStateTest.AgeOfAStuckOperationGrowsWhileOthersEnd` |
| All node metrics vanished without a cluster leader. | Each scrape took the nodes from the status. | The server keeps the nodes of its last scrape, and omits only what the membership supplies. | `test_metrics_follow_requests_and_failures` |

A server that has not been scraped since its start still knows no nodes.

## Examined by reading, and not changed

| Symptom | Reason |
|---|---|
| A new cluster leader reports a partitioned rack as up. | Meanwhile the health is `degraded`, and the commands that approve a stop wait for a heartbeat of every node. A shorter wait [marked running nodes down](../cluster-failover.md). |
| `status` briefly trusts a restarted node. | It lasts for the node timeout, as for any failure. |
| A retried `OpenSession` opens two sessions. | The unused one owns nothing, and times out in 10.5 s. |
| A superseded job logs `lost_fragments`. | Only the log is wrong. A fix needs a query of the references after each such failure. |
| Usage lags by over an hour with 40,000 volumes. | Each row says whether it is current. Only faster measurements would help. |
| [Some state can outgrow a message](../message-sizes.md). | It takes 100,000 pinned segments, 200,000 held snapshots or 7 million runs. None was reproduced. |
| NBD memory grows by up to 2 MiB for each holder. | Without that allowance, a request would [wait for other clients](../nbd-isolation.md). |
