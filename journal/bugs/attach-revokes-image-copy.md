# An attach revoked a running image copy

**Found by** a model that tested 02d9581f through Cinder's volume API. No release has the bug.

**Symptom.** After an attach of a volume whose image was still being written, the copy's next write got `EPERM`, which left a partial image.

**Cause.** The attach revoked [the clients of Cinder's services](leftover-cinder-client.md) unless the volume's status showed a copy. Cinder's reservation accepts `downloading`, and overwrites it with `reserved`.

**Fix.** An attach revokes nothing again. Sparing only the owner was rejected: a copy that has not written yet looks like the device of a failed upload.

**Cost.** The hang after a failed upload is open again.

**Test.** `test_attach_keeps_the_client_of_an_image_copy`.
