# Independent check: writers, relays, backups, groups and schedules

All schedules ran on real processes, with default settings but for disks of 96 MiB. Each is a single run.

## Schedules

| Schedule | Outcome |
|---|---|
| A client of a relay dies with 260 writes queued while the gateway is down. The next one connects, and the gateway starts. | **Lost write.** The relay had stopped reading, so it missed the EOF and reconnected. The old writes replaced an acknowledged one, and the new client got EPERM. |
| Two clients use one relay's settings, and the gateway restarts. | **The displaced one wrote again.** |
| `qemu -incoming` with the settings of a former host. | **It started**, although its writes can only get EPERM. |
| Backup, export and import with `--timeout 5`, and 8 storage nodes down. | **All still waited after 40 s.** |
| A schedule runs during two imports, of which one is killed and repeated. | **8 snapshots of incomplete data** under the final name. The killed import's volume stayed. |
| 30 pairs of concurrent changes of different settings. | **12 limit changes and 6 schedule changes were lost**, with exit status 0. |
| The package, installed into a scratch directory. | **57 dead links**, and a completion test that did not know `volume-group`. |
| `caldera volume-group`. | **Not registered.** A concurrent change fixed it. |
| 199, and after the fixes 156, handovers between writing clients of a gateway group, under 55 and 53 kills, pauses, moves and limit changes. | Every displaced URI got EPERM, and no current one did. |
| Chains of 44 and 60 backups, across resizes, rollbacks, clones, flattening and deletions, with writes and node kills. | Every restore was exact. |
| A group in 3 shards with dependent writes, a schedule of 1 s, and 24 rounds of killed or paused nodes and killed commands. | 92 of 92 sets were complete and consistent. |
| After the fixes: 47 handovers within one relay, under 38 faults. | No error and no wrong byte. |
| After the fixes: 0.1.0, then this release with a handover, backups and changed settings, then 0.1.0, then finalization. | One relay client wrote throughout, and 0.1.0 read the settings. |

## Decisions

- **The relay orders its own clients.** Detecting the EOF under backpressure would not cover two live guests.
  A client's first write waits for the others' writes, and displaces them only if it succeeds.
- **Displaced settings are refused at the handshake.** They cannot be revived, because a stale guest
  looks the same. So the migration must fail while the source still runs. The gateway says so in the
  export's description. A read-only flag would also change what direct clients see. This replaces the
  relay's switch to a newer URI, which helped only a libvirt domain, and only after it had paused.
- **Limits merge in the shard, and schedules use compare-and-swap**, because an offset is validated
  against the interval. Both need format version 2.
- **Before finalization, clients on different hosts are still not told apart.** That needs durable
  state which 0.1.0 cannot read. The guests of one relay are told apart at both versions.
- **A relay's unit refuses a manual restart**, which would end in SIGKILL after the stop timeout. This
  was read, not run: the machine does not run systemd.
- **`snapshot create` fetches only the groups of its volumes.** It fetched all, which is quadratic
  with one command for each VM. That cost was not measured.

## A wrong guess

A long backup chain seemed to exceed the soft descriptor limit, but `main()` raises it.

## Left open

- A restarted relay forgets the order of its guests. That matters only if two share one URI.
