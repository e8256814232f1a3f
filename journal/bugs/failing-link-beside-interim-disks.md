# Writes wait for a node whose puts fail, beside interim disks

**Found by** a model testing [the fix for new writes on interim disks](new-writes-on-interim-disks.md). It is a regression of that fix, 0939cf2f.

**Symptom.** Of 14 hosts, 6 had new disks. The link from the gateway to one of the other 8 then reset each packet over 1,500 bytes. Writes of 64 KiB
and 1 MiB waited for 70 s, until the fault ended. Before that fix, or without the new disks, they took at most 0.1 s. A cut link, a link that drops
large packets, a pause and a disk that hangs or fails delayed them by at most 4 s.

**Cause.** `NodeSelector::limit_provisional_nodes` prefers a suspect to a fourth provisional node, unless the suspect has failed a probe. It cannot tell
a late put from a failed one, and probes are small. By the code, the wait ends when the disks cease to be provisional, after 10 minutes.

**Fix.** The [probe with 10 KiB of padding](failed-attempts-fill-disks.md), 05bcf369, fails on such a link, so the write takes a fourth provisional node.

**Test.** `test_failing_link_beside_interim_disks.py`. With only that commit reverted, its write times out.

**Open.** A link that resets only transfers over 10 KiB passes the probe, and writes still wait (`known_issues/test_link_that_passes_probes.py`).
Taking a fourth provisional node after any failed put would make the write unreadable if the original disks return, which is worse than the wait.
