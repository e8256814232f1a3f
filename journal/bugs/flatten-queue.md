# With a long queue of flattenings, none was admitted

Found by a model testing the core. Of 1,000 clones that did not fit together, none was flattened, nor was a small one behind them.

**Cause.** The [admission](concurrent-flattenings.md) waited for all other claims to end, but each failed job's slot took the next map at once.
It also counted jobs that were still scanning, and could never fit.

**Fix.** A job counts only once it has told its shard that it is about to copy. It waits only for the jobs that its first queries listed,
because every later one sees it.

**Test.** `test_flatten_admission.py`.

**Cost.** One more round trip for each job. The jobs of a worker of 0.2.0 count only after a leader change.
