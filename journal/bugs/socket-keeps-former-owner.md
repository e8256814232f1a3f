# A repeated attach without `--user` left the relay's socket to the previous user

Found by a model testing the clients (clients 19).

**Cause.** An existing relay kept its owner, although the manual gives the socket to the caller.

**Fix.** Each attach sets the owner.

**Test.** `test_repeated_attach_gives_the_socket_to_the_caller`.

**Cost.** An attach beside a running guest of another user must repeat `--user`, or that guest cannot reconnect.
