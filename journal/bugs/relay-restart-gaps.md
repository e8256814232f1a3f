# A relay's restart was more than a delay

**Found by** models that tested 0.4.0.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| All but 126 connections closed. | One message held all descriptors. | A list has several messages, if the store's first one allows it. A running store of 0.4.0 keeps its limit. | `test_more_connections_than_one_message_holds_survive_a_restart` |
| A detached guest waited for a day instead of failing. | The relay closed its connection, and refused each reconnection. | A resumed connection fails its requests, as a device's did. | `test_revoked_guest_gets_errors_after_a_restart_of_its_relay` |
| After the return to 0.3.0, a guest hung. | The store kept its socket open for a relay that never collects it. | The store exits when a relay greets it without having connected. | `test_guest_continues_after_the_return_of_its_relay` |
| A guest hung after a restart beside a store that was paused for 30 s. | The relay replaced the store, which kept the guest's socket. | A starting relay waits for its store. A replaced one exits, as in the previous row. | `test_stalled_descriptor_store.py` |
| `relay list` failed while a relay removed itself. | It reads the files without the lock. | It omits a relay whose file is gone. | `test_relay_list.py` |

**Cost.** New guests of a restarted relay also wait while its store is paused.
