# A node exited when it was started right after a SIGKILL

- **Found by:** a model checking recorded histories.
- **Symptom:** Up to a third of the starts failed with "Address already in use" or "disk is already in use".
- **Cause:** Probably that the kernel tears down the io_uring of a killed process, which holds its sockets and files,
  after the process is reaped.
- **Fix:** Binding an address and locking a disk are retried for 3 s.
- **Test:** `test_process_resources.py::test_node_waits_for_what_its_killed_predecessor_holds`, which fails with
  release 0.2.0.
- **Cost:** A real conflict is reported 3 s later.
