# A restarted relay runs virsh every second for a domain that it cannot see

**Closed.** The resumer ends once `virsh` lists no domain with the relay's socket: see
`test_relay_does_not_poll_for_a_domain_that_virsh_cannot_see`. The rest describes release 0.3.0.

Open. **Found by** a model testing the fix of the domain resumer, of which it is a regression.

**Cause.** Failed polls do not count, so that a domain is still resumed after an outage of libvirtd.

**Untried fix.** Stop at the guest's first access to data.

**Test.** `known_issues/test_resumer_without_libvirt_access.py`.
