# Overlapping attaches with and without sharing both succeeded

Found by a model testing the volume commands.

**Symptom.** The client that had not asked for sharing got the URI of a shared attachment, and had a second writer.

**Cause.** The setting was compared only with a read that preceded the command.

**Fix.** It is also compared with the command's response, which every release fills. The attach that lost the race prints no URI. It costs nothing.

**Test.** `ConcurrentAttachTest`.
