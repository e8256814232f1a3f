# Writes wait for a node whose puts fail, beside interim disks

**Found by** a model testing [the fix for new writes on interim disks](new-writes-on-interim-disks.md). It is a regression of that fix, 0939cf2f.

**Symptom.** Of 14 hosts, 6 had new disks. The link from the gateway to one of the other 8 then reset each packet over 1,500 bytes. Writes of 64 KiB
and 1 MiB waited for 70 s, until the fault ended. Before that fix, or without the new disks, they took at most 0.1 s. A cut link, a link that drops
large packets, a pause and a disk that hangs or fails delayed them by at most 4 s.

**Cause.** `NodeSelector::limit_provisional_nodes` prefers a suspect to a fourth provisional node, unless the suspect has failed a probe. It cannot tell
a late put from a failed one, and probes are small. By the code, the wait ends when the disks cease to be provisional, after 10 minutes.

**Open.** A fourth provisional node makes the write unreadable if the original disks return, which is worse than the wait.

**Test.** `tests/integration/known_issues/test_failing_link_beside_interim_disks.py`, an expected failure.
