# Changes of a mapped device hung behind its requests

**Found by** models that tested 0.4.0, the first two on Linux 6.12. The tests had only 6.1.

| Symptom | Cause | Fix |
|---|---|---|
| A resize under load stopped the device and the host's generic netlink for good. | The kernel freezes the queue with the netlink mutex held, and the relay made that call on the thread that serves the requests. | A child process makes it, once the requests that were in flight have ended. |
| `unmap --force` hung behind 60 MiB of waiting writes. | Requests of 1,280 KiB exceeded the send buffer, and the blocked submitter held the socket's lock. | `map` limits requests to 128 KiB, as on 6.1. |
| After an interrupted `unmap`, the next `umount` removed the device. | `NBD_CFLAG_DISCONNECT_ON_CLOSE` stayed set during a wait of 5 s. | Each attempt sets and clears it, with signals blocked. |
| `map` and `unmap` failed while the URI's gateway was down. | They asked only that address, and a new relay got no others. | They ask through the relay's connector and its known gateways. |
| After a new authority, an extension under OpenStack hung the device. | It repeats `device add` with the authority that it stored, which replaced the relay's. | Another authority is adopted only if it verifies a gateway. |

**Rejected.** A thread for the resize: after a SIGKILL it would keep the relay's files, so no successor could end its wait. A larger
send buffer: the relay's memory limit would still hide reads behind the writes.

**What remains.** The kernel has no resize without the freeze. A request that begins to wait in the half second before it holds the mutex
until it ends, and for good if both processes of the relay are killed meanwhile. A SIGKILL of `unmap` within an attempt leaves the flag set.

**Cost.** A device does not grow while a request waits. Large transfers on 6.12 take 10 times as many requests.

**Tests.** `test_waiting_devices.py` and `test_device_gateways.py`. All tests of mapped devices run on both kernels.
