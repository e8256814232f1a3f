# QEMU does not start with the settings that `relay add` prints for a snapshot

Found by a model testing the clients.

**Symptom.** QEMU exits with "Permission denied".

**Cause.** The settings lack `read-only=on`, and a URI does not show that its export is read-only.

**Fix.** `relay add` queries the export's flags with `NBD_OPT_INFO`. Without an answer it prints writable settings and a notice, so it does
not depend on a running gateway. Read-only URIs get their own relay: the libvirt element names no export, so a domain gets the last URI of
its socket, and a `--read-only` attach would otherwise change the access of every domain that starts later.

**Tests.** `test_printed_settings.py`.
