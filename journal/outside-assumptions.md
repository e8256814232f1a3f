# The code against its specifications

The code was read against the NBD protocol document, the release notes and sources of ISA-L and the
IPsec Multi-Buffer library, and the documented behaviour of io_uring, Linux file and socket calls, and
OpenSSL. No mismatch returned wrong data or lost an acknowledged write in a test.

## Mismatches that were fixed

| Rule | What happened | Test |
|---|---|---|
| A new or renamed entry is durable only after a sync of its directory. | A new data directory, tokens and configuration files had none. A file system without ordered metadata could lose a new node's whole disk file. Found by reading. | `FilesTest` |
| An NBD server answers all requests before `DISC`. | libnbd shuts down its half after `DISC`, and a forwarding gateway then dropped the replies. | `test_nbd_disconnect.py`, `test_group_forwards_tls` |
| It then ends the TLS session. | No `close_notify` was sent. Closing with the client's alert unread could also reset the socket before the last replies left. | `test_strict_client_completes_a_session` |
| An NBD server with TLS supports version 1.2. | Only 1.3 was accepted. Debian's `nbd-client` 3.24 offers only 1.2. | The same |
| RFC 5280 requires key identifiers, and a key usage in an authority. | Strict verification, the default of Python 3.13, refused every certificate. Existing authorities must be replaced to pass it. | The same |
| The Multi-Buffer library needs AES-NI. | Every process aborted on QEMU's default CPU model. OpenSSL's cipher is now the fallback. | By hand: `qemu-x86_64 -cpu qemu64 rpc_test` |
| A URI is percent-encoded. | libnbd refused the URI of a Unix socket whose path has a space. | `UriTest` |
| An empty leaf name selects no metadata context. | `qemu:dirty-bitmap:` was selected. | `OnlyTheAllocationContextExists` |
| `SSL_write_ex()` can fail while the socket is intact, for example without memory. | The stream's reader kept waiting. The stream now ends its output, and the peer's close resumes the reader. Waking it directly would add a second wait to every read. | `ReaderReceivesTheErrorOfAFailedWrite` |

Four deliberate differences from the NBD specification are listed in `docs/nbd.md`.

## Open: 20 completions for each loop iteration

With `IORING_SETUP_DEFER_TASKRUN`, Linux 7.3 runs at most 20 deferred completions in one
`io_uring_enter()`, unless the call waits for more. In a probe with 100 ready multishot polls, the
calls that `Ring::poll()` uses returned 20 five times. Waiting for 128 with a zero timeout, or
`IORING_SETUP_COOP_TASKRUN`, returned all 100 at once. Nothing is lost, but a batch that ends with the
loop iteration is cut early under load. The effect on the main job was not measured.

## Checked without a finding

| Area | Checked |
|---|---|
| NBD | Layouts and constants, flags for each command, error codes, structured errors, extent rules, zero lengths, offset overflow, forced TLS, payload limits. |
| io_uring | Completion queue overflow, re-arming of multishot polls, cancellation by address, lifetime of buffers and descriptors, short sends, `IOV_MAX`, results of `io_uring_enter()`. |
| Direct I/O | Short transfers, `EINTR` and `EAGAIN`, alignment for 512-byte and 4 KiB sectors, the scope of `RWF_DSYNC`, errors that are reported only once, syncs after creation, growth and a crash. A cluster on loop devices with 4 KiB sectors, both raw and under ext4, passed fio's verification, a restart and `check --deep`. A storage node and a gateway each restarted at once after 14 kills, without a conflict over a lock or a port. |
| ISA-L | A Cauchy matrix, so all 165 source sets invert; table sizes; `int` lengths. The coding and checksum tests pass on five emulated CPU models from `qemu64` to `Haswell`. Lengths from 0 to 2,100 bytes, unaligned and next to guard pages, match the library's scalar code. |
| TLS | The error queue, retries in the custom BIO, key updates before the AES-GCM record limit, one message for each IV, constant-time tag checks, peer verification, certificate expiry. The cipher matches OpenSSL's with SSE, AVX and AVX2. |
| `SIOCOUTQ` | `linux/sockios.h` defines it as unsent plus unacknowledged bytes, so 0 means that the peer's host has them all. A failed call counts as unacknowledged. |
| `std::async` in `DiskBufferPool` | The future joins its thread before the slab is unmapped, also on cancellation. If no thread can start, the future is deferred, and the wait ends at once. |
