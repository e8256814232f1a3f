# The attempts of waiting writes filled a small cluster

**Found by** a model that tested stalled writes on real processes.

**Symptom.** 11 hosts of 128 MiB were 40% full, and the link from a gateway to one of them reset each connection at its first packet over 1,500 bytes.
With waiting writes of 128 KiB on 4 volumes, or of 1 MiB on 16, `writable_bytes` fell from 520 MiB to 0 within 8 s, and then oscillated. The writes of another
gateway took up to 4.4 s. With 16 volumes, overwrites got `ENOSPC` in 2 of 3 runs instead of waiting. A link that was cut, or that dropped large packets, caused neither.

**Cause.** The probe of a suspect was an empty `Verify`, which passed, so each retry used the node again and failed at once. `DirectWriter` retries every 100 ms,
and `JournalWriter` every 250 ms. Each attempt leaves up to 10 fragments for several seconds.

**Fix.** A node that fails again soon after its recovery must also answer a `Verify` with 10 KiB of padding. Until then it is unresponsive, and retries wait without sending data.
That probe uses the control lane, so that it does not break the connection of reads. It costs one more connection from a thread to a flapping node.

**Test.** `test_waiting_writes_leave_free_space`.

**Open.** A link that resets only transfers over 10 KiB, which no MTU explains, passes the probe and still fills the cluster (`known_issues/test_link_that_passes_probes.py`).
Only a probe as large as a fragment, up to 4 MiB, would cover every such limit. That was not built: in a congested cluster many nodes flap, and each thread would send them such probes.
