# Who runs scheduled backups

## Problem

Each night, 40,000 snapshots need a job. An incremental backup needs the previous snapshot, which the schedule expires. All workers share
one bandwidth limit, and the keys must stay on the workers.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who assigns jobs | The cluster group's leader, in memory. It knows the schedules, and sees all jobs, so it can divide the limit. | The shards' job schedulers: each would get a fixed part of the limit, which an idle shard wastes. |
| What is replicated | A checksum of the repository's address on a snapshot. A plain flag left the status wrong after a change of the repository. It selects the next job, holds two snapshots, and is the last good backup. | A record for each job: two more log entries for each volume, and claims that safety does not need. |
| Which snapshot is next | The oldest without a backup. Every worker and leader agrees on it, so a job resumes. | The newest: a first backup that outlasts the interval would start again at each run. |
| Where the endpoint is | In the workers' file, with the keys. | In the schedule: whoever has an API token could send the workers' requests to any host. |

Only these choices were built. [Off-site backups](../docs/offsite-backups.md#performance) has the figures.

## Missed and open

- The goal was a rise of the main job's write p99 by at most a quarter. It was 90%, 123% and 76%, with the S3 server on the same 10 cores.
  In the run with 40,000 volumes, that server used 475 CPU seconds and the worker 154, so contention for cores is the likely cause. That was
  not tested, and neither was a run with a bandwidth limit.
- One volume's backup uses one worker, and scans both maps completely.
- The cluster simulation has no backups. `scheduled_backup_test.cc` crashes workers and leaders in the simulated cluster, with one seed.
