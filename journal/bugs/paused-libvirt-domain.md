# A libvirt domain stayed paused after its relay was killed

Known from the tests of [the relay](../guest-relay.md).

**Cause.** libvirt 9.0 cannot set `reconnect-delay`, so QEMU fails the next request, and the error policy pauses the domain.

**Fix.** The next relay polls the state of each stored guest with `virsh`, and resumes one that an I/O error has paused, until it has reconnected.

**What remains.** A guest that has not written the disk is not resumed. It may be a migration's destination whose source has continued,
and the relay cannot know when its first write was issued. The relay's sandbox under systemd has not run `virsh`.

**Test.** `test_guests_survive_gateway_faults_and_grow_online`.

The first fix stopped 5 s after it had accepted the guest's socket, even if no gateway answered, as a model testing the clients
showed. The time now starts when a gateway has accepted the connection, and the test restarts the relay during a gateway outage.
