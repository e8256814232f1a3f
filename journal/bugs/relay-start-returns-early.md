# `relay start` returned before the relay listened

- **Found by:** a model whose new test failed once under load.
- **Symptom:** Just after a relay's SIGKILL, `relay start` succeeded, and QEMU's next connection was refused.
- **Cause:** The command accepted any listener. That of a killed relay lasts until the kernel has released its io_uring (inferred from the code).
- **Fix:** The listener must belong to the process that holds `NAME.pid`.
- **Test:** `test_start_ignores_the_socket_of_a_killed_relay`, which holds the previous socket open itself.
