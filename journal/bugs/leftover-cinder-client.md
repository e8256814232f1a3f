# The device of a failed Cinder service became the owner

**Found by** a model that tested the OpenStack driver.

**Symptom.** `cinder-volume` died during an upload to Glance, and Cinder made the volume available again. An instance attached it and wrote. After its hard reboot, its writes waited for a handover.

**Cause.** The service's writable device stayed open, and the only open guest becomes the owner when the owner closes the volume.

**Fix.** `initialize_connection` revokes the `HOST/cinder` clients, unless the connection is Cinder's own, or the volume's status shows a copy in progress.

**Cost.** One more API request for each attach.

**What remains.** After a failed upload of a volume that is in use (`--force`), no attach precedes the instance's hard reboot. A model reproduced that hang, with a relay's guest in place of each device. Run `volume detach --client` for the service's client.

**Test.** `test_attach_revokes_a_client_of_cinder_unless_it_copies_the_volume`. `test_failed_upload_of_an_attached_volume_leaves_no_writable_client` shows what remains.
