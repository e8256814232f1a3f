# A read hung behind a write while other volumes held the write memory

- **Found by:** a model testing the gateway.
- **Symptom:** With 10 storage hosts, twelve volumes held the thread's 128 MiB for writes. Another guest's read behind a write
  of 2 MiB then got no reply.
- **Cause:** A volume's share shrinks to 1 MiB, on the assumption that its own writes will end. In an outage they do not, and
  the parser reaches a read only after the payloads before it.
- **Fix:** After 1 s without progress, a volume also gets a sixteenth of what is free in a reserve of 256 MiB.
- **Test:** `ClientIsolationTest.ReadBehindAStalledWriteContinuesWhileOtherVolumesHoldWriteMemory`, and
  `TransmissionTest.StalledWritesUseABoundedReserve` for the bound.
- **Cost:** Up to 256 MiB more for each gateway thread, only while writes stall.

## What remains

Dozens of stalled volumes with many MiB each use up the reserve too: `KnownIssueTest.ReadContinuesBehindAnyStalledWrite`.
NBD is one byte stream, so the server must store, fail or drop each write before the read.

| Option | Why not |
|---|---|
| 32 MiB for every volume | An outage could take 10 GiB on a gateway with 313 volumes, and its crash would stop all reads. |
| Fail the write, or close the connection | Guests would see errors, although writes are promised to wait. |
| The relay sends reads on a second connection | [Built](read-behind-resent-write.md), but it helps no direct client. |
| Keep the payloads in a file | Not built: a gateway has no disk. It is the only option that bounds the memory and keeps both promises. |
