# A large read of lost data was repeated without end

Found by a model reading the NBD server.

**Symptom.** While a gateway thread's read memory was scarce, a read above 1 MiB that included lost data closed the connection. A client
that reconnects would send it again.

**Cause.** The reply was sent slice by slice under one header, which had already reported a success.

**Fix.** With structured replies, each part is a chunk of its own, and an error chunk can follow. A relay's reads are at most one slice.

**What remains.** A simple reply, and one with `DF`, states its result first, so the protocol leaves only the close.

**Test.** `TransmissionTest.FailureOfAPartlySentStructuredReadIsReported`.
