# A guest in a frozen cgroup counted as idle

- **Found by:** a model testing the clients.
- **Symptom:** A destination was frozen with an unanswered first write, and its relay restarted. The resent write replaced the source's later one.
- **Cause:** The idle check excluded only the process states `T` and `t`. A frozen process has `S` or `D`.
- **Fix:** The check also reads the cgroup's freezer state under `/sys/fs/cgroup`.
- **Test:** `test_suspended_destination_resends_its_first_write`, for cgroup v2 only.
- **Cost:** A frozen destination is refused in the same cases as a stopped one.
