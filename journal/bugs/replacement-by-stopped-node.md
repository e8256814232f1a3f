# `metadata replace` accepted a replacement that had just stopped

Found by a model testing the clients.

**Symptom.** The command succeeded, and the groups stayed `changing`.

**Cause.** `survey_metadata_nodes` exempted the named replacement from its probe.

**Fix.** The replacement must answer. It gets further attempts for 2 s, with the full query timeout.

**Cost.** The command's host must reach the replacement.

**Test.** `ReplacementByANodeThatHasJustStoppedIsRefused`. Three tests relied on the exemption to start a replacement that cannot finish.
They now cut the new node from the leaders before the command, and stop it afterwards.
