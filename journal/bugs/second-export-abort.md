# INFO for a second export aborted a gateway

Found by a model testing the gateway.

**Symptom.** An assertion failed when a client asked for a volume that was moving to its connection's thread.

**Cause.** The assignment named the new thread before that thread had received the volume, so the thread opened it a second time.

**Fix.** The assignment is marked as in transit, and the option then fails as for any other thread's volume. It costs nothing.

**Test.** `HandshakeTest.SecondExportMayBeMigratingBetweenThreads`.
