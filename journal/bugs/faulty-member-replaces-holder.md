# A member with an MTU fault took a volume from a healthy holder

**Found by** a model testing the failover after an MTU mismatch, of which it was a regression.

**Symptom.** One `nbdinfo` through a member that drops large packets stalled a guest's reads for over 10 s.

**Cause.** The padded handshake failed, so that member replaced the holder, although it could serve nothing.

**Fix.** It first tests its own links to the storage nodes, and closes the connection if too many fail.

**Test.** `test_member_with_mtu_fault.py`.
