# Journal

Each entry records one design decision: the problem, the options, their numbers, and what failed. An entry describes the
code of its time, and [the manual](../docs) the current one. [bugs/](bugs) has one entry for each bug. Those about the arbitration of writers before 0.4.0
name open cases and tests that ended with [the ownership lock](ownership.md). [The README](../README.md#known-issues) lists what is open.
Commit 5e7745e8 combines the first part of the work on 0.4.0, so the commits that entries name from that part no longer exist.

## The write path

- [The commit point of a write](commit-point.md)
- [Geometry of segments and chunks](journal-geometry.md)
- [A write stays on one gateway thread](gateway-write-path.md)
- [A gateway's threads share one commit pipeline](gateway-threads.md)
- [One thread owns a gateway's volumes](gateway-volume-thread.md)
- [The volume thread's cache misses](gateway-cache-misses.md)
- [Two durable rounds for a write](parallel-witnesses.md)
- [What slow writes wait for](write-stalls.md)
- [Slow and saturated disks](slow-disks.md)
- [Time slices](time-slices.md)
- [Background threads](background-threads.md)
- [When a batch starts](batch-pacing.md)
- [Hedge deadlines against wasted traffic](hedging.md)
- [Large writes: disk buffers in huge pages](large-writes.md)
- [The cost of a commit on the metadata nodes](commit-path.md)
- [The server side of a write's two durable rounds](commit-latency.md)
- [What is left of the servers' cost](server-cost.md)
- [The main job's reads, and what is left of its CPU time](switches-of-the-main-job.md)

## Reads and the block map

- [The read path](read-path.md)
- [Confirming reads in one round trip](read-confirmation.md)
- [Read throughput](read-throughput.md)
- [Read hedges in a busy cluster](read-hedging.md)
- [Map storage](map-storage.md)
- [Disk reads for lookups and scans](run-filters.md)
- [Chunk tables at 4 PB](chunk-table.md)
- [Range sizes](range-sizes.md)
- [Flattening](flattening.md)
- [Versions that only children retain](hidden-versions.md)

## Messages and NBD

- [Network I/O: receive path, allocator and TLS](network-io.md)
- [The cost of one message, and a read at queue depth 1](message-cost.md)
- [The path of a message](message-path.md)
- [No state outgrows its message](message-sizes.md)
- [AES-GCM from the IPsec Multi-Buffer library](tls-cipher.md)
- [A TLS record layer of our own, which was removed](tls-records.md)
- [Host names during a DNS outage](host-names.md)
- [The cost of an NBD request](nbd-transmission.md)
- [Bounding the memory of NBD connections](nbd-flow-control.md)
- [Isolating NBD clients from each other](nbd-isolation.md)

## Guests and writers

- [An explicit owner instead of writer arbitration](ownership.md)
- [Checking the ownership lock with Spin and the simulation](ownership-model.md)
- [Restarting a relay under its guests](relay-restarts.md)
- [Volumes as block devices of a host](mapped-devices.md)
- [Drivers for OpenStack](openstack-driver.md)
- [The default gateway of an attach](default-gateway.md)
- [One writer across restarts](writer-identity.md)
- [Guests connect through a local relay](guest-relay.md)
- [Restart and failover of a gateway](gateway-takeover.md)
- [Gateway failover by default](default-failover.md)
- [Refusing to detach a volume that is in use](detach-guard.md)
- [Failover, differences and limits](virtual-machine-features.md)

## Storage and repair

- [Fragment store: segments stay in the log](fragment-store.md)
- [Log layout: logical positions, one batch in flight](log-layout.md)
- [A storage node's cost follows its wakeups](storage-hot-path.md)
- [Background I/O pauses while clients use a disk](background-io.md)
- [One bad sector costs only what was stored there](bad-sectors.md)
- [Containing a lost row](lost-rows.md)
- [Returning disks](returning-disks.md)
- [Incarnations of storage nodes](incarnations.md)
- [Retained sources](retained-sources.md)
- [Placement](placement.md)
- [Failure domains and rack spread](failure-domains.md)
- [Repair policy](repair-policy.md)
- [Rebuild rate on an idle cluster](rebuild-rate.md)
- [Rollback of more than three storage disks](storage-rollback.md)

## Space

- [When a fragment may be deleted](reclamation-rule.md)
- [Compaction policy](compaction-policy.md)
- [Cleaning late, in the order of a score](late-cleaning.md)
- [Cleaning ahead of the writes](cleaning-ahead.md)
- [One space policy](space-policy.md)
- [Writes, compaction and repair when space is short](space-shortage.md)
- [A reserve for repair](reserve-for-repair.md)
- [Many gateways share the free space](space-shares.md)
- [One measure of space](one-measure-of-space.md)
- [Usage accounting](usage-accounting.md)

## Metadata

- [Why the Raft core is ours, and its shape](raft-core.md)
- [Restart rules](raft-restart-rules.md)
- [A recovery election without a clock](raft-recovery-election.md)
- [A quorum that vacancies do not lower](fixed-quorum.md)
- [Checking the invariants of a shard](shard-invariants.md)
- [A failed leader costs under a quarter of a second](leader-failover.md)
- [The cluster group and operations that span groups](cluster-group.md)
- [Failover of the cluster group with thousands of nodes](cluster-failover.md)
- [Moving metadata replicas](metadata-layouts.md)
- [Forked metadata histories](metadata-forks.md)
- [Detecting a rollback of all metadata disks](metadata-rollback.md)
- [A logged witness set, which was rejected](witness-set.md)
- [Forced quorums and metadata backups](disaster-recovery.md)
- [Costs that grow with the number of nodes](many-nodes.md)
- [Background work that grows with shards times nodes](many-shards.md)
- [A control plane for 7,650 nodes](control-plane.md)
- [Moving volumes between shards, and balancing](shard-moves.md)

## Operations

- [Snapshots of every volume](snapshot-sets.md)
- [Snapshots of one VM's disks in several shards](volume-groups.md)
- [Trash](trash.md)
- [The time that decides on expiry](cluster-time.md)
- [Backups are commands with their own file format](backup-commands.md)
- [The format of off-site backups, and their retention](backup-repository.md)
- [Who runs scheduled backups](backup-jobs.md)
- [Maintenance](maintenance.md)
- [Roles and revocation of credentials](credential-roles.md)
- [The HTTP API and the metrics](http-api.md)
- [Tokens, jobs and audit records for cloud platforms](platform-api.md)
- [The dashboard's stale figures](dashboard-freshness.md)
- [Tracking the processes of a local cluster](local-cluster-processes.md)
- [Format versions](format-versions.md)
- [Safety before an upgrade is finalized](safety-at-version-1.md)
- [No code for peers of 0.1.0 and 0.2.0](old-peers.md)
- [Each node reads only its own secrets](node-isolation.md)

## Measurements

- [Roofline of the main job](roofline.md)
- [The baseline](baseline.md)
- [The speed of 0.1.0, against its targets](speed-of-0.1.0.md)
- [The speed of the rewritten data path](speed-of-0.2.0.md)
- [What the fixes of 0.3.0 cost](cost-of-0.3.0.md)
- [The speed of 0.4.0 so far](speed-of-0.4.0.md)
- [Where the main job's time goes](time-of-the-main-job.md)
- [The scale of 0.1.0, against its targets](scale-of-0.1.0.md)
- [1,000 storage nodes and 40,000 volumes on one machine](scale-of-0.3.0.md)
- [The scale of 0.4.0, and where its time goes](scale-of-0.4.0.md)
- [The scale of 0.5.0, and where its time goes](scale-of-0.5.0.md)
- [The cost of the first fixes of 0.5.0](cost-of-the-fixes-of-0.5.0.md)
- [Release 0.5.0 against 0.4.0 and Ceph](cost-of-0.5.0.md)
- [Figures of the releases before 0.5.0](figures-before-0.5.0.md)
- [Latency and hedging on 25 machines](separate-machines.md)
- [Gaps that the peer and fault benchmarks found](peer-and-fault-gaps.md)

## Testing

- [The duration of CI](ci-time.md)
- [Simulating the whole cluster](simulation.md)
- [Oracles for faults beyond the fault model](simulation-oracles.md)
- [What the extended simulation finds in release 0.2.0](simulation-of-0.2.0.md)
- [Fault testing on real processes](fault-testing.md)
- [Are the changed tests as strict?](changed-tests.md)
- [The reproductions of the bugs of 0.2.0, run against 0.3.0](reproductions-of-0.2.0.md)
- [Independent check: writers, relays, backups, groups and schedules](independent-check-clients.md)
- [Independent check: damaged and returning disks](independent-check-disks.md)
- [Independent check of consensus, format versions and disaster recovery](independent-check-metadata.md)
- [Independent check of release 0.4.0](independent-check-0.4.0.md)
- [Independent check of release 0.5.0](independent-check-0.5.0.md)
- [The code against its specifications](outside-assumptions.md)
- [Admitted limits that were examined and remain](admitted-limits.md)
- [Losses beyond the fault model](losses-beyond-the-fault-model.md)
- [Open leads](open-leads.md)
- [Unfinished changes](unfinished-changes.md)
