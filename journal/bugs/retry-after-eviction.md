# A retry applied again after its record was evicted

- **Found by:** a model trying other testers' leads.
- **Symptom:** After a stall of its network, one `snapshot rollback` destroyed a later write, and
  one deletion also deleted a later snapshot or volume of that name.
- **Cause:** Shards keep 4,096 responses and the cluster group 65,536 outcomes. An unknown
  identifier counted as new.
- **Fix:** Each identifier holds a reserved index of the cluster group's log. A group keeps the
  highest index that it has evicted, and refuses unknown identifiers up to it with an unknown
  outcome. Wall clocks were rejected, because one client with a fast clock would expire all others.
  An index that is only read was rejected, because it may not advance between requests.
- **Test:** `RepeatedRequestsTest.RetryAfterEvictionFrom*`.
- **Cost:** One more commit in the cluster group for each change, and the API status 410. It needs
  format version 3 and a CLI of release 0.3.0.
