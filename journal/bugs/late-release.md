# A late release ended a lease that was served

**Found by** a model testing delayed messages on real processes.

**Symptom.** After a forced attach, the old gateway kept returning overwritten data, without a time limit.

**Cause.** One attempt of an open obtained a lease, but the call ended with the late `kBusy` of another. A renewal listed
the lease, and the gateway released it as unserved. The next open overtook that release, and returned the same epoch.
The release then ended the lease, so the shard had nothing to revoke.

**Fix.** Within a session, an open waits until every release of its attachment has succeeded. No release of an unserved
lease starts during an open, as before. This works with a shard of 0.2.0.

**Tests.** `LateLeaseMessagesTest.ALateReleaseDoesNotEndALeaseThatIsServed`, and `NO_RELEASE_WAIT` in
`tests/model/attachment_lease.pml`.

**Cost.** An open directly after a release waits for one commit.
