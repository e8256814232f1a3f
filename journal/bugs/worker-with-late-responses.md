# A worker whose responses were late kept the weakest chunk from the others

- **Found by:** a model testing the core.
- **Symptom:** With the metadata nodes' responses to one worker delayed by 2.2 s, one chunk stayed at 8 fragments while another worker idled.
- **Cause:** The worker repeated its poll before each response arrived. The retry released the claim as not failed, and took it again.
- **Fix:** A claim that a retry of its poll releases counts as a failure of that worker, so [others are preferred](cut-worker-starves-jobs.md). So does a job that the worker cancels because its shard is silent.
- **Test:** `WorkerThatDoesNotReceiveItsClaimYieldsToAnother`. The finder's script, with a delaying proxy between real processes, passes too. The cancelled job has no test.
