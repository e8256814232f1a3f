# A late open let a replaced gateway resume

**Found by** a model testing delayed messages on real processes.

**Symptom.** A gateway opened a volume through a follower, while its first attempt stayed in the socket of a cut link.
It paused, another member took the volume, wrote and stopped, and TCP delivered the old attempt. The first gateway then
resumed. It overwrote flushed writes, or acknowledged a commit that was never applied. The same late attempt could also
arrive between two leases of the real holder, whose guest then got `EPERM`.

**Cause.** A resume needs the token of the last holder, but a first open had no precondition, so any copy of it stored
its token again.

**Fix.** Each open names the attachment's newest epoch, and the leader proposes it only if that is current or the caller
holds the lease. Every copy therefore becomes void when the next lease begins. The leader's applied state is enough:
the holder of an uncommitted lease has no response yet, so its writes follow the open in the log. No format changes.

A leader of 0.2.0 ignores the field. So before format version 3, a gateway whose first open had an unanswered attempt
refuses a resume that skips an epoch, and closes its connections.

**Rejected.** Storing the epoch at which the token last changed needs version 3, and still lets a late open fence the
real holder. Refusing every skipped epoch closes connections after a lost response to the holder's own resume.

**Tests.** `LateLeaseMessagesTest` and `tests/model/attachment_lease.pml`.

**Cost.** One more round trip, without a log entry, when a gateway first opens an attachment that has had a lease.

**Not the same cause.** A repeated `OpenSession` opens a second session, whose identifier reaches no caller. It gets no
lease and no object, and is closed after 10 s. A gateway whose clocks stop during a pause cannot tell that from no pause,
so only a round trip to the shard for each read would exclude its stale reads.

**Simulation.** The fault `late_messages` alone found neither this bug, nor [the late release](late-release.md), nor
the late `LoadMap` response in 400 seeds of the unfixed code that had few other faults. With `requests_after_takeover`,
a gateway group and short connections, 1 of 500 such seeds found this bug. So only the scripted tests guard the three.
