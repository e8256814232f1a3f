# An import succeeded with a mixture of two versions of its file

Found by a model testing the operator's tools. The image was overwritten in place during `volume import`.

**Cause.** Only the size was compared at the end.

**Fix.** The modification time of a regular file is compared too. That alone failed: a block device has no reliable one, and a
model testing the fix wrote through a memory mapping, which does not update it. So a second pass compares a checksum of the nonzero blocks.

**Test.** `test_import_fails_if_its_file_is_overwritten` in `test_files_in_use.py`, which fails on 0.2.0, and
`test_import_does_not_mix_versions_of_a_mapped_file`.

**Cost.** A `touch` of the file also fails the import. The image is read twice.
