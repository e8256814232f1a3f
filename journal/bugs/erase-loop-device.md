# `disk erase` erased the backing file of a loop device in use

Found by a model testing the operator's tools. A node ran on the device.

**Cause.** A loop device and its backing file have separate locks.

**Fix.** The command reads the loop devices from sysfs. It refuses a backing file, and locks the backing file
of a device.

**Test.** `test_erase_refuses_both_paths_of_a_loop_device` in `test_files_in_use.py`, which fails on 0.2.0.

**Cost.** The file of an idle loop device is refused too.
