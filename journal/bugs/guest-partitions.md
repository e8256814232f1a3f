# A host activated a guest's volume groups and arrays

**Found by** a model that read the manual, which only warned of it.

**Symptom.** After `volume map`, udev started LVM and mdadm on the guest's partitions. They kept the device open, and could write to it.

**Cause.** Nothing told udev that the contents are not the host's.

**Fix.** `63-caldera.rules` replaces the type that blkid has found on a device whose backend is Caldera's. The kernel announces a device
before it creates that attribute. So a device is created empty and then grown, and the rule runs after blkid: whenever that has seen
data, the attribute exists.

**Cost.** A host's own volume group or array on a mapped device needs an explicit activation. Such a command still sees guests' disks too.

**Tests.** `test_host_activates_nothing_of_a_guest`.
