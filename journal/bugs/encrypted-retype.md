# A retype between encrypted types replaced zeros with random bytes

**Found by** a model that ran Cinder's migration on dm-crypt devices.

**Symptom.** After a retype from one LUKS key size to another, written zeros read as random bytes, and Cinder deleted the source.

**Cause.** The driver reported `sparse_copy_volume`. Cinder then skips zeros also above dm-crypt, where a hole does not decrypt to zeros.

**Fix.** The driver no longer reports it. The capability belongs to the back end, so it cannot depend on the volume's type.
The driver's own sparse copy never runs above dm-crypt: Cinder calls `copy_image_to_encrypted_volume` for that.

**Cost.** A migrated volume stores its whole size.

**Test.** `test_migration_through_an_encryptor_copies_zeros`.
