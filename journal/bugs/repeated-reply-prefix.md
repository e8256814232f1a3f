# A block status reply repeated its first byte

Found by a model testing the guests.

**Symptom.** QEMU and libnbd reported a wrong magic number, and failed all later requests.

**Cause.** A liveness check sends the first byte of the next reply early. A block status reply is a prebuilt buffer, which did not skip it.

**Fix.** `ReplyWriter::send_slices` skips it too.

**Tests.** `test_reply_prefix.py`.
