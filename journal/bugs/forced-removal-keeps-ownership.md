# A forcibly removed device stays the owner

Found by a model testing the clients.

**Symptom.** Over 32 MiB of a device's writes wait, which needs a `max_sectors_kb` above Linux 6.1's default. `device remove --force`
succeeds and fails them. The volume keeps its owner for as long as any program has the old device open, so the writes of the next device
wait. `volume unmap --force` also revokes the client, and is not affected.

**Cause.** The relay's parser has [stopped](relay-read-behind-large-writes.md), so it sees the close and not the `DISC` before it.
`GuestDevice::may_reconnect` then expects another connection. `DeviceSupervisor::restore_connection` finds the device, and tries to
reconnect it twice a second, which Debian's kernel refuses.

**Fix.** See [relay-input-limits.md](relay-input-limits.md).

**Test.** `test_forced_device_removal.py`.
