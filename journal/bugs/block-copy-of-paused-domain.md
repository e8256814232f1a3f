# After `virsh blockcopy` of a paused domain, its failed first write replaces a later one

**Closed** by the [ownership lock](../relay-restarts.md): see `test_resumed_domain_does_not_replace_a_write_of_the_owner`.
The rest describes release 0.3.0.

Open. **Found by** a model testing the fixes of the relay's guest records.

**Symptom.** A destination's first write failed while its relay was down, and the source wrote that block. After the relay's restart,
the operator copied the paused domain's disk, and resumed it 3 s later. The old write was accepted.

**Cause.** The relay takes any read for the domain's resumption, after which a write counts as resent for only 2 s.

**Untried fixes.** Start those 2 s when libvirt reports that the domain runs. Starting them only at a write would refuse more
[valid first writes](flush-dates-first-write.md).

**Test.** `known_issues/test_copy_of_paused_domain.py`.
