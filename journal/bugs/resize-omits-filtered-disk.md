# `guest resize` omitted a disk below a filter node

Found by a model testing the clients.

**Symptom.** A disk below `throttle` or `copy-on-read` keeps its size. If the guest has another Caldera disk, the command exits with 0.

**Cause.** `find_node_pair` examines only the top two nodes of a device.

**Fix.** It follows `parent` through those two filters, and calls `block_resize` for the top node, which updates them and notifies the guest.

**Test.** `test_disk_below_filters_grows`.
