# A paused libvirt domain resent its failed first write as a new one

- **Found by:** a model testing the clients.
- **Symptom:** A killed relay failed a destination's first write, and the source was resumed and wrote the block. After `virsh dump`, QMP `stop`,
  `guest resize` or a second relay restart, `virsh resume` replaced the source's write.
- **Cause:** A flush started the 2 s for resent writes, and only the guest's first new connection had its idle time.
- **Fix:** A guest of the default export keeps that time for all connections, until 2 s after its first request that accesses data. The record
  has `may_hold_write` until then, so the next relay does not count the guest as idle. Other guests resend all requests together, so their flush
  still starts the 2 s.
- **Test:** `test_request_before_resent_write.py`.
- **Cost:** A libvirt destination that reconnects for a flush alone gets `EPERM`, if the source then writes and the destination's first write
  comes within 2 s of its first access.
- **Untried:** A block job's read of a paused domain may still start the 2 s.
