# A partly applied write got EIO

Found by a model reading the guarantees.

**Symptom.** A write above 1 MiB whose client was displaced between two slices got `EIO`. P3 requires a closed connection.

**Cause.** The arbiter returned one error code for a displaced client and for an older connection of the writer.

**Fix.** A displaced client gets `kFenced`, which closes the connection. An older connection still gets `EIO`, because its resent write would win.

**Test.** `test_displacement_during_a_large_write_closes_the_connection`.
