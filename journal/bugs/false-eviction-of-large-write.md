# A large resent write gets EIO although none of its records was evicted

Open. **Found by** a model testing [the fix of evicted records](write-record-evicted.md), of which it is a regression. That fix
stays, because without it a write applied twice.

**Symptom.** After the table has overflowed, a shared write of 16 MiB that is resent to a restarted gateway gets `EIO`.

**Cause.** Only a record in the request's slot proves that nothing was evicted. Probably the relay sends the slices in slots that
have none.

**Failed attempt.** A record that has replaced an earlier request's now counts as that proof too. That covers the parts of one
request (`TheFirstRecordOfARequestProvesThatNoneWasDropped`), but the reproduction still fails.

**Untried fix.** The relay could refresh its base version while it runs, and not only when it connects.

**Test.** `known_issues/test_unapplied_resent_write.py`.
It passed from release 0.4.0 on, while its other connections used the guest's relay and process. With a second relay it gets `EIO` again, so the bug is open.
