# Tests that could fail at random

**Found by** a model that read and repeated the tests.

| Test | Cause | Fix |
|---|---|---|
| Each one that stops all nodes of a cluster. No failure was seen. | `dev up` selects a random one of 7,648 subnets that has no listener, which may be that of a stopped cluster. A run starts about 1,000 clusters. | The harness holds the subnet's reservation socket until the test ends. |
| `TlsTest.WorkersEncryptWhileTheLoopDecrypts`, once, with a connect timeout. | Probably its niceness of 19 at a load of 100: the timeout is 1 s of real time. | The two executables that use the real clock run at normal priority. |
