# `guest resize` shifted a disk with an offset

- **Found by:** a model testing the clients.
- **Symptom:** The guest read other bytes than it had written, and the command exited with 0.
- **Cause:** `blockdev-reopen` resets the `offset` and `size` of a raw node unless it is given them.
- **Fix:** Such a disk is left alone and reported. The options are read from the node's JSON file name. Comparing the
  sizes of the two nodes would miss a `size` that equals the volume's.
- **Test:** `test_guest_resize.py::test_sliced_disk_keeps_its_contents_and_size`, which fails with release 0.2.0.
