# Pipelined block status requests starved a gateway thread

- **Found by:** a model testing the gateway.
- **Symptom:** While one client mapped a sparse volume, the requests of another volume took up to 2.7 s.
- **Cause:** A request covers up to a million blocks, looked each one up in the tail, and never yielded.
- **Fix:** Each step of 8,192 blocks, and each comparison for a dirty bitmap, runs as background work of the event loop.
  The tail finds its blocks through a bit mask for each 64.
- **Test:** `ClientIsolationTest.LongBlockStatusRequestsYieldToALaterRequest`. It replaces an expected failure that counted
  a neighbor's reads: 6 before the fix, and 224 after it. That count depends on the speed of the test's own client.
- **Cost:** On a busy thread, block status gets at most half of the time.
