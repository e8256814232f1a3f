# systemd killed a relay that was in use

**Found by** two models that tested 0.4.0 under Debian's systemd targets. The tests' guest had empty ones.

**Symptom.** A reboot with a mounted device took 10 minutes, left a file system that needed recovery, and lost a file that a service wrote
while it stopped. `systemctl isolate` killed every relay after 90 s, and started none again.

**Cause.** systemd takes the mount for a local one, and unmounts it after the relay and the network have stopped. No target wants a relay,
so an isolation stops it.

**Fix.** The relays have `IgnoreOnIsolate`. They pull in `caldera-devices.service`, which stops before them, the host's nodes and the network.
Its command waits until no other job runs, dismantles what is on each device, and removes it. A device that completes no request for 90 s is
disconnected.

**Rejected.** `Before=blockdev@dev-nbdN.target` with `After=network.target` is a cycle, since the network starts after `local-fs.target`.
Unmounting as soon as the file system is idle loses the last write of a service that keeps no file open. Waiting only for the units that
require the mount misses those that rely on `local-fs.target`.

**Cost.** The network stays up until the last ordinary service has stopped, on a host with a mapped device. A stall of 90 s during a
shutdown loses the unflushed page cache.

**Tests.** `test_device_host_services.py`.
