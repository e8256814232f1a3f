# A resent write to a shared volume applied twice

Found by a model testing the clients.

**Symptom.** A write to a `--shared` attachment was visible but unanswered, and another connection overwrote it. After a `volume move`,
the relay resent it, and the block returned to the earlier data. A crash of the holder or of a forwarding member had the same result.

**Cause.** No gateway could tell a resent write from a new one.

**Fix.** The relay gets a random sender identifier, and keeps a write's cookie when it resends it. Each commit carries a record of the
requests that it applies, and the shard stores it atomically with the map entries. A new holder gets the table with its epoch, so no
earlier commit can follow. It omits each recorded part of a request: the whole blocks, and each partial block. Before it answers,
it verifies the fragments of what is still visible, and stores that again if one is missing, as after any late commit.

A cookie names a slot, which the relay reuses only after the reply. The table therefore grows with the queue depth, and not with the
number of writes that pass while a relay is disconnected.

A relay's restart keeps the identifiers: the sender, and each unanswered write's cookie and base version, are in the connection's
[log](../relay-restarts.md). A slot is freed after its reply is committed and before that reply is sent, so the guest cannot have reused its
own cookie yet, and the next relay frees every slot whose request the log lacks.

**Rejected.** A holder cannot answer everything before a planned handover: a write may wait for an eleventh host without a limit, and a
reply can be lost. That would not cover a crash either. Omitting every block that has changed since the write was issued loses the write if that
change covered only a part of the block. Failing each resent write would give guests errors in every failover.

**Cost.** One more round trip for each connection to a shared attachment, and 64 bytes in the shard's log for each of its writes. A table has
at most 1 MiB in a checkpoint. Other attachments have no records.

**What remains.**

- A client without a relay of this release sends nothing that identifies a resent write, so no server can recognize it. The same holds for a
  guest that resends after a kill of both processes of its relay, and for a holder of release 0.2.0.
  Two histories prove it. In one, a client's write is applied, its reply is lost, another client overwrites the block, and the first reconnects and resends. In the other, the
  reply arrives, and the client reconnects after the overwrite and issues a new write of the same data. The gateway cannot know whether a reply was read, and receives
  the same bytes, but must drop the write in the first history and apply it in the second. A relay's log in a file does not help after a kill of both processes:
  QEMU resends with other cookies, and the relay likewise does not know whether QEMU read its last replies.
- Before format version 3, only the holder's memory has the table, because replicas of release 0.2.0 would diverge.
- A record is [dropped](write-record-evicted.md) once 16,384 newer ones exist, which takes hundreds of new connections while its relay is disconnected. The resent write then gets `EIO`.

**Tests.** `ResentWriteTest`, `WriteRecordTableTest`, `test_write_that_the_next_relay_resends_applies_once`,
`test_move_does_not_apply_a_shared_write_twice`. Its case without a relay is expected to fail.
