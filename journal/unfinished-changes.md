# Unfinished changes

These commits are in the history, but their changes are not in the tree. A merge of one therefore does nothing: cherry-pick it.

## Gateway failover by default: 81f77ec2 and 5ad4ede8

Their `journal/default-failover.md` has the design. Relays learn the gateways from the holder, and leave one that is silent for 1 s.
On a shared machine at 500 ops/s, a killed gateway stalled a guest for 0.93 s, a paused or partitioned one for 1.3 s, and a move for 60 ms.

- `test_move_does_not_apply_a_shared_write_twice` hung in both relay cases. It has not run since 5ad4ede8.
- `test_only_the_end_of_the_owner_releases_the_lock[False-none]` failed once, for an unknown reason.
- Forwarding becomes the default, and with it the bug of `test_dead_forwarder.py`. The close of a forwarded direct connection must not
  allow a takeover: `VolumeDevice::record_hangup` has the flag that this needs.
- Volumes do not return to a restarted gateway. The rolling upgrade, the fault tests, the peak load and 1,000 volumes have not run.

## Coding on a gateway's senders: e865fc23 and 832ca4db

[gateway-volume-thread.md](gateway-volume-thread.md) has their gain. The complete tests have not run on them.
