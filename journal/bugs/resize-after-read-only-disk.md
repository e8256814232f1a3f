# `guest resize` stopped at a read-only disk

- **Found by:** a model testing the clients.
- **Symptom:** The disks after it never grew.
- **Cause:** QEMU refuses `block_resize` for a read-only node, and the first error ended the command.
- **Fix:** Read-only disks keep their size, and the error of one disk no longer skips the others.
- **Test:** `test_guest_resize.py::test_disks_after_a_read_only_disk_grow`, which fails with release 0.2.0.
