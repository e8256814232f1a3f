# Open leads

Suspicions that models had while they tested or fixed the system. None has a test, and most come only from reading the code.

## Lost or wrong data

| Lead | Where |
|---|---|
| A drain that 0.2.0 finished without checking retained sources counts as a forced one. | `is_previous_disk_needed` |
| Retained sources are released after 7 days, or early after a second swap of old copies with under 15% free, or before format version 3 by a new leader whose clock is ahead. | `metadata/shard/source_retainer.cc` |
| Seen once in a simulation: after 6 of 12 disks were replaced in turn, a draining node crashed and the originals returned, a block did not answer. | |
| A proxy before a gateway outside a group hides a dead client. A relay on a full copy-on-write file system cannot store a guest's URI. | [bugs/delayed-first-write.md](bugs/delayed-first-write.md) |
| A shared write that is resent after the cluster group, but before its shard, has activated format version 3 may apply twice. | [bugs/shared-write-applied-twice.md](bugs/shared-write-applied-twice.md) |
| A relay of 0.3.0 can keep the record of a killed guest. After `relay restart`, the new relay releases instance 0, which by then may be another host's guest with the same URI. | [bugs/unrecorded-close.md](bugs/unrecorded-close.md) |
| A shard activates a format from an unconfirmed view when it creates a volume. | `Shard::create_volumes` |
| A displaced client returns after an undetected rollback of the metadata. | [writer-identity.md](writer-identity.md) |
| Damage to a log's last batch passes for a torn write. No background check finds a wrong cell with a valid checksum. | [bad-sectors.md](bad-sectors.md) |
| Nodes are selected by name, and a timed-out change of a node or a setting can apply late. An idempotency key older than the last 16,384 counts as new. | `management/` |
| A recovery asks the storage nodes of its backup whether a later shard exists. If the cluster has grown severalfold since, none of them may be among that shard's witnesses. | [bugs/forgotten-shards.md](bugs/forgotten-shards.md) |

## Availability

- With 7,649 nodes on 155 machines, about 900 sessions of workers were closed as silent, which cancels their jobs. The logs were not kept, and an attempt to reproduce it failed.
  A simulation with 1,152 storage nodes, 60 shards and 8 workers closed no session when two leaders and a rack lost power, nor with the workers' packets delayed by 1.2 and 2 s.
  Two real workers without jobs kept their sessions through over 30 elections beside [7,200 stub nodes](bugs/busy-leader-counts-as-slow.md). The remaining suspects are overloaded
  machines of the workers, and the [unused sessions](cluster-failover.md#204-sessions-of-workers-were-closed-after-add-shards) that a repeated `OpenSession` leaves.
- A repeated `os-terminate_connection` looks like `os-force_detach`, and may revoke the client of an instance on that host. If a host's two attachments are deleted concurrently, neither may revoke its clients.
- A forwarder resets its connection to the holder once the client has closed, so a paused holder may lose the `DISC` that releases the lock.
- While only some gateways require TLS, an outage of a shard fails every address of a relay once, so the relay may move the volume to the group with TLS.
- `node remove` accepts the gateway of relayed clients if any other one runs, which a relay that has been stopped since that one's start does not know.
- A revoked guest process whose connection the relay has ended may get a failing disk instead of a refusal when it opens the same export again.
- A dead guest's `ACQUIRE` in transit can take a free lock before its `RELEASE`, and fence a second, live destination.
- If a gateway has stopped reading a direct owner's connection, a TCP timeout may count as a close, which lets a new attach take over.
- A node without a replica of a forked group keeps the rollback mark until its own group has a leader, or it restarts.
- In seed 224 at 04a1358b, repair kept selecting a node that the only running worker could not reach.
- A shard leader with a frozen view may keep refusing commits on a disk that has returned. A slow storage node in a metadata outage of
  over 20 s ends the leases of the waiting commits.
- A blank replica that restarts during its catch-up may discard its log once more.
- The confirmations of reads load a shard with up to one request in flight for each gateway thread. That was not measured at scale.
- The groups of a recovery decide independently, so a shard can take a generation that the cluster group gives up. An unreachable
  node of 0.2.0 counts as down, so the recovery finalizes the upgrade. A copied `unformed` file can form a blank cluster again.
- With fewer than 8 other hosts, a stripe takes a fourth node in maintenance.
- An interrupted `node remove --force` can leave nodes retired.
- Without a spare host, a disk that fails only reads fails every job that takes over 1 s.
- Seen once: with 5 of 14 small disks replaced, retained sources filled a cluster that was a quarter full, and writes fell
  from 51 to 9 MiB/s.
- Seen once among mixed releases: storage nodes that were cut from the leader stayed down for 75 s.
- Pinned segments, held snapshots and runs can outgrow a message.
- Blocks that small writes have replaced count as live until their journal is destaged. One gateway's journal hid 10% of a small cluster, so several may reach the live limit.
- If over 3 of the hosts without interim disks share a rack, placement may take a fourth interim disk to keep the rack limit.
- A chunk with all fragments in racks with surplus space has the score 0, so cleaning skips it until it is spread (`compute_victim_score`).
- While the space budget of repair is used up, the rebuilds of replaced and damaged disks also run one at a time (`RepairPlanner::claim_job`).
- `resume-reclamation` may pass on a heartbeat that precedes a storage node's view of a recovered shard, if views spread slowly. The node's later
  report would then make its disk count as exchanged (`wait_until_losses_reported`).
- A hung disk whose log backlog is full rejects appends at once and passes probes, which may also [fill a small cluster](bugs/failed-attempts-fill-disks.md).
- Shards count the space of hosts that only the gateways and workers cannot reach. With racks of 4, 4, 4 and 4, and two hosts of one rack cut off in that way,
  writes waited for 10 to 23 s at 66% full before they exceeded the rack limit. At 80%, overwrites stalled for up to 41 s and got `ENOSPC`, also before 46a197d4.
- The jobs of two gateway threads share a background thread's `waits_for_rack_space`, so a job that replaces a fragment may follow the other thread's suspension of the rack limit.
- A gateway suspends the rack limit only when a write times out, so without writes, the destage of a degraded segment may keep failing on full smaller racks.
- If most nodes are late, `RowReader` hedges no read, so one to a node behind a cut link may wait for its timeout.
- A volume has no failover once every gateway has joined a configured group.
- Seen once: under random message delays of up to 3 s, the requests of one guest waited for over 60 s.
- With 11 hosts, and the shard's leader cut from one, writes stalled for up to 9.1 s, probably because that node gets deletions only through the sweep.
- Seen twice: a moved volume without snapshots and blocks kept 2.2 MB of its hidden parents, with `chain_depth` 3 and `usage_current` false. Under message delays that lasted
  over 90 s. At db9b884c, before 29ffa94c and 190e25ac, it lasted over 300 s after the only worker was paused ten times for 2 s. Seven such runs with both commits, and two without
  pauses, freed all space within 10 s. The suspect is `MeasurePlanner::release_job`: it pauses a map for 50 times its job's duration, up to 600 s, also if the job only waited, and the
  flattening needs a current measurement. The shard's log fits that, with a gap of 58 s after the pauses. No run lasted 600 s, so a permanent stall is not excluded.

## Tools

- On a busy machine, the emulated host of `harness/device_host.py` once logged `soft lockup` in `swapper/0` for 3 minutes, before any program of Caldera ran. Its tests could fail that way.
- SIGTERM during the confirmation of `maintenance start` twice left the maintenance on without a message. An export of 0.2.0 that
  failed at `finalize-upgrade` once left its snapshot.
- A flattening still copies again if its merge with the oldest run is what fails.
- During `finalize-upgrade`, overlapping requests with one idempotency key once got a 500 that asked for format version 3.
- The replacement nodes of a restore at new addresses ignore hosts and racks.
- `volume usage` took 23 s on a volume of 1 PiB, without a deadline.
- A repeated `metadata drain --wait` or `rebalance --replicas --wait` may exit with 0 after its new node has died: `run_change()` cannot
  tell that node from a dead member that a recovery has left.
- A replica that has abandoned a fork for a generation that is later given up may ignore the surviving one.
- After an `EAGAIN` silence, `volume import` may lose its reconnection timeout.
- On a full cluster, compactions and destages may be unable to replace a late node (`move_fragments`).
- A clone's `chain_depth` may stop being an upper bound after a partial flattening in another shard skips a map that awaits a full one.
- A moved volume that is flattened against a sibling reads its holes through that sibling's parent until the sibling is flattened. If that parent is in a third
  shard, the volume may need a shard that it did not need before (`find_older_sibling`).
- While the cluster group was down, writes waited up to 21 s after a majority of their shard had restarted beside one replica with a view. The machine was busy, and the cause is unknown.
- A flattening scans a sparse volume 1 GiB at a time. A volume of 1 PiB with 1 GiB of scattered writes once delayed the release of
  another volume's snapshot by 68 s.
- If the backups of a volume group's members lag differently, they may skip different runs, and keep no snapshot in common.
- A deletion that is pending while its shard is down may apply after a recovery has detached the volume, although the attachment would have refused it.
- A restore fails at once if no gateway runs at its start.
- Seen once: `volume export` to `rclone serve s3` 1.73 repeated its first `POST` until the timeout, and reported a server failure with status 200.
- A daemon that the command of `cluster restart` starts may inherit its lock, so that `--from` cannot continue the permit of a killed run.
- `DELETE /v1/NODES/maintenance` answers 204 while another token's permit keeps the nodes in maintenance, as after a token's replacement.
- If a bucket's versioning is enabled on Ceph 16 while two writers of one volume run, both have already tested `If-None-Match`, and one may overwrite the other's manifest.
- 17 multipart uploads stayed open after 40 exports to S3 with lost replies.
- `volume import -` blocks its event loop while the pipe is empty (`wait_for_descriptor`), so it learns of no revoked certificate meanwhile. An import with a gap of 40 s was correct.
- If the storage nodes have new addresses, a restore on blank disks plans without the witnesses' positions, so its first run fails with "has continued without generation". The second succeeds.
- Untried: a thread migration during a resend; a restore of metadata with write records; the witness
  probe among mixed releases; recoveries beside expired credentials.
- No tester has run over 128 GiB of real data in one volume.

## Simulation

The injector loses no metadata disk among substitutes outside the last round. No seed slices a request or restores a backup. Any
`ENOSPC` on disks of up to 4 MiB is excused, as is one after the audit has paused all workers and a node has reported a full disk.
One unreadable map page or block of zeros excuses every `EIO`.

Seed 535 mounted old metadata disks although no commit had been answered since their copy. That fault now requires one.
The ledger also records references from edits and reference lists, so it implies no commit. The seed was not replayed.

Seen once on 500 machines with 2% free: a flapping rack stalled the writes of nearly every gateway for [up to 46 s](scale-of-0.4.0.md#the-flapping-rack).
