# Swap on a mapped device hangs its host (open)

**Found by** a model that tested 0.4.0.

**Symptom.** A host with 400 MiB swapped to a mapped device, and then answered nothing.

**Probable cause.** It was not traced. The relay needs new pages for each write: in the connection log, in its own buffers and in its TCP
socket. `PR_SET_IO_FLUSHER` only keeps those allocations from starting I/O, and gives them no reserve. Once all other memory is anonymous,
only the writes that wait for the relay can free any. The limit on dirty pages prevents that for a file system.

**A failed attempt.** With `mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT)` and `CAP_IPC_LOCK`, so that the relay itself is not swapped,
the host hung in the same way.

**What a fix needs.** A data path with preallocated memory, and `SOCK_MEMALLOC` on the gateway's socket, which a process cannot set.

**Test.** `known_issues/test_swap_device.py`.
