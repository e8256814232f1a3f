# An import succeeded with a mixture of two versions of its file

Found by a model testing the operator's tools. The image was overwritten in place during `volume import`.

**Cause.** Only the size was compared at the end.

**Fix.** The modification time of a regular file is compared too. A block device has no reliable one, and a
write through a memory mapping may not update it.

**Test.** `test_import_fails_if_its_file_is_overwritten` in `test_files_in_use.py`, which fails on 0.2.0.

**Cost.** A `touch` of the file also fails the import.
