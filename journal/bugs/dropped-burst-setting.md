# `--burst-seconds` was dropped while a volume had no rate limit

Found by a model testing volume management (volumes 12).

**Cause.** The shard stored no limits if both rates were 0.

**Fix.** From format version 3, it also stores them for a burst above the default.

**Test.** `test_burst_setting_is_kept_without_a_rate`.
