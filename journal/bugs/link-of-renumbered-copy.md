# A volume's disk element opens its recovered copy after the renumbering

Found by a model testing the fixes for release 0.5.0, on real processes.

**Symptom.** Under release 0.4.0, `vm` and then `vm.recovered-1` are attached for libvirt on one host. After `cluster finalize-upgrade` and the
documented new attach of the copy, the disk element of `vm` still opens the copy.

**Cause.** Both copies had one serial number, and so one socket link, which the later attach took. `link_volume_socket` adds the link of the new
serial number, and leaves the former one. While the copy's guest runs, a new attach of `vm` does not replace it either.

**Fix.** An attach removes the relay's links with another serial number. A running guest of the copy may reconnect through that link, and must not reach `vm`.
The link then stays as a dangling one that names the copy's relay, so that an attach of `vm` replaces it only while that relay has no running guest.

**Cost.** The element of `vm` opens nothing until `vm` is attached again, and a guest with the copy's former element cannot reconnect. Until either volume is attached
again, the link is as release 0.4.0 left it.

**Test.** `test_link_of_renumbered_copy.py`. `known_issues/test_link_of_recovered_copy.py` shows the link before those attaches.
