# A restart takes minutes if every metadata disk is slow

**Found by** a model that reran the reproduction of reads on slow metadata disks. It is open, and no fix was tried.

**Symptom.** All 7 metadata nodes restart on disks whose writes take 1 s. On a very busy machine, the first write, a pause of 10 s and a read then took about 85, 190 and 230 s in three runs, and over 275 s in two.
Release 0.4.0 took 62 s and over 275 s. In the simulator, with 2 s for each disk request, no write completed in 30 minutes.

**Cause.** Not analyzed. The suspects are split votes, whose [backoff](restart-needs-every-link.md) reaches 58 s, and the timeouts of the requests that open a session.

**Test.** `MetadataRestartTest.WritesContinueAfterARestartOnSlowDisks`.
