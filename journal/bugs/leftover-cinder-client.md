# The device of a failed Cinder service becomes the owner

**Found by** a model that tested the OpenStack driver.

**Symptom.** `cinder-volume` died during an upload to Glance, and Cinder made the volume available again. An instance attached it and wrote. After its hard reboot, its writes waited for a handover.

**Cause.** The service's writable device stayed open, and the only open guest becomes the owner when the owner closes the volume.

The same follows a failed upload of a volume that is in use (`--force`). A model reproduced that hang, with a relay's guest in place of each device.

**Open.** Run `volume detach --client CLIENT --force` for the service's client.

**Failed attempt.** In 02d9581f, `initialize_connection` revoked the `HOST/cinder` clients unless the volume's status showed a copy in progress. It was undone, because it
[revoked a running image copy](attach-revokes-image-copy.md).

**Test.** `test_failed_upload_leaves_no_writable_client`, an expected failure.
