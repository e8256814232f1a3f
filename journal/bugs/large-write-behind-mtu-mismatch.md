# A large write stayed with a holder whose large packets were dropped

- **Found by:** a model testing the clients.
- **Symptom:** Packets over 1,500 bytes from a group's holder to the storage nodes were dropped. A write of 4 KiB failed over, but one of 1 MiB hung.
- **Cause:** The holder tested its links only while the volume's thread suspected a node. A large write can run on a background thread, which has
  its own failure detector.
- **Fix:** A request that has waited for 3 s suffices.
- **Test:** `test_large_write_leaves_a_holder_that_cannot_send_data`.
- **Cost:** While a request waits that long for any reason, its thread of a group member sends each storage node a ping of 10 KiB every second.
