# The domain resumer gave up while libvirtd was down

- **Found by:** a model testing the clients.
- **Symptom:** A domain stayed paused if libvirtd was down for 8 s at its relay's restart. The relay of an idle disk also resumed a domain that
  another disk's `EPERM` had paused.
- **Cause:** Failed calls of `virsh` counted toward the 5 polls after a reconnection, and any I/O error counted as the relay's.
- **Fix:** Only successful polls count. The relay does not resume a domain for which `domblkerror` names only other disks.
- **Test:** `test_domain_resumer.py`.
- **Cost:** A relay whose `virsh` always fails calls it every second until the domain exits.
