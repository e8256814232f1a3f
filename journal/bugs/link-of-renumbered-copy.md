# A volume's disk element opens its recovered copy after the renumbering

Found by a model testing the fixes for release 0.5.0, on real processes.

**Symptom.** Under release 0.4.0, `vm` and then `vm.recovered-1` are attached for libvirt on one host. After `cluster finalize-upgrade` and the
documented new attach of the copy, the disk element of `vm` still opens the copy.

**Cause.** Both copies had one serial number, and so one socket link, which the later attach took. `link_volume_socket` adds the link of the new
serial number, and leaves the former one. While the copy's guest runs, a new attach of `vm` does not replace it either.

**Status.** Open. The test is `known_issues/test_link_of_renumbered_copy.py`.
