# A repeated attach took the relay's socket from a running guest

Found by a model reading the relay, after [the fix for the opposite case](socket-keeps-former-owner.md).

**Symptom.** Root attached a running libvirt guest's volume again, with `--format qemu`. The socket then belonged to root, so the guest could
not open it after a restart of the relay, or for `guest resize`.

**Cause.** Each attach set the owner, whoever was using the socket.

**Fix.** While a guest runs, an owner other than root stays. That suffices for root, and an attach for any other user fails.

**What remains.** A relay of release 0.2.0 that still runs after an upgrade does not record its guests.

**Test.** `test_repeated_attach_leaves_the_socket_to_a_running_guest`.
