# The time that decides on expiry

**Problem.** The wall clock of the cluster group's leader set and checked the expiry of the trash, and started
scheduled runs. A clock that was 31 days off for 6 s deleted a volume that was to be kept for 30 days, in either
direction. Each forward step also started a run, whose retention deleted the oldest snapshot.

| Option | Why or why not |
|---|---|
| Refuse a step against the monotonic clock | A leader that boots with a wrong clock never steps. |
| Count elapsed time on the leaders' monotonic clocks, and log it | No wall clock matters, but it needs a new format, so clusters stay exposed until they finalize. Downtime would not count, so `expires_at` would be wrong. Schedules need calendar time anyway, so they would need a second mechanism. |
| The median of the replicas' clocks (chosen) | One function serves both users. It has no state and no format, and sends nothing without a schedule or a trashed volume. |

Only the chosen option was built. `read_cluster_time` returns the lower and the upper median. A deadline is set from the
upper and checked against the lower, so two answers suffice for one wrong clock. It returns once a majority agrees within
1 s, so a dead replica delays no run.

**Other users of the wall clock.**

| User | Effect of a wrong clock | Change |
|---|---|---|
| The age of a disk substitution that was logged before format version 3 | Releases retained sources early | None. Ignoring the wall clock was tried: at format 2, disks then stay unconfirmed while leaders restart. Finalizing ends this use. |
| The end of a maintenance | Repair starts early or late. Nothing is deleted. | None |
| Scrub passes, `created_at`, the audit log | An early pass, or a wrong label | None |

**Limits.** Wrong clocks on most replicas still expire the trash. During an upgrade from 0.3.0, a leader that is the only
upgraded replica uses its own clock, as that release did.
