# `guest resize` omits a disk below a filter node

Found by a model testing the clients.

**Symptom.** A disk below `throttle` or `copy-on-read` keeps its size. If the guest has another Caldera disk, the command exits with 0.

**Cause.** `find_node_pair` examines only the top two nodes of a device.

**Open.** No fix was attempted. It would follow `parent` down to the raw node above the relay's NBD node.

**Test.** `test_disk_below_a_filter_grows` is expected to fail.
