# Tests that could fail at random

**Found by** a model that read and repeated the tests.

| Test | Cause | Fix |
|---|---|---|
| Each one that stops all nodes of a cluster. No failure was seen. | `dev up` selects a random one of 7,648 subnets that has no listener, which may be that of a stopped cluster. A run starts about 1,000 clusters. | The harness holds the subnet's reservation socket until the test ends. |
| `TlsTest.WorkersEncryptWhileTheLoopDecrypts`, once, with a connect timeout. | Probably its niceness of 19 at a load of 100: the timeout is 1 s of real time. | The two executables that use the real clock run at normal priority. |
| `test_device_outlasts_a_resize_and_an_interrupted_unmap`, once, at a load of 120. | The script did not end. Its poll for the 5 s wait of `unmap` had no exit if that wait had passed, which is the probable cause. | The script repeats an `unmap` that it has missed. It passes with a first poll after 12 s. |
| `test_waiting_writes_block_no_command`, once, in the same minute. | `systemctl start` exceeded its default timeout of 25 s in the emulated guest. | The guests set `SYSTEMD_BUS_TIMEOUT` to the 5 minutes of all other waits. |
| `test_retry_after_enospc_does_not_apply_a_partial_block_twice`, whose setup failed in 7 of 8 runs. | It needed a small write to fit into a full cluster, and gateways now skip full nodes. | It uses the live limit, which admits only the mapped block. It fails if a retry gets a new cookie. |
| `test_drain_ends_after_a_forced_removal_on_the_same_host`, in one of two runs of the suite. | It drains a new node that must be empty. [The repair of sources](unrepaired-sources.md) copies a fragment to that node if it joins before the next sweep. | The worker is stopped from the removal on. |
| `test_domain_resumer.py`, in its teardown | A relay's `virsh` wrapper created its file again while the directory was being deleted. | The wrapper creates no file. In a loop beside 300 deletions, the former wrapper failed 272 of them, and this one none. |
| `test_resumed_domain_does_not_replace_a_write_of_a_closed_owner`, an expected failure, probably was the one that passed in a run of the suite. | It took a second `virsh resume` for a refusal of the write, but most runs need two, so its read raced with the write. It passed in 2 of 2 runs with the second one delayed by 2 s. | It waits for the write, and is strict. |
