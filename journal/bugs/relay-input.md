# A client's invalid input aborted its relay

**Found by** a model that tested 0.4.0 (the export name), and by another that then read the relay's assertions (the cookies).

**Symptom.** The relay aborted, and the requests of its other guests waited for the next one.

| Input | Cause | Fix |
|---|---|---|
| The export name `1:\xff` | Any text after the colon counted as a device's token, and the file of guests is strict JSON. | A token has 16 hexadecimal digits. Other names are unknown exports. |
| A read and a flush with one cookie, before a write | The connection log took the flush's reply for the read's, and skipped the write's. Such writes stayed in the log until its 512 MiB failed an assertion. They also kept their slots. | A full log, or one with 32,768 unanswered requests, ends its connection. |

**Searched.** The other JSON writers of the relay replace invalid bytes. The gateway's handshake stores no client's text, and the remaining
assertions of `src/nbd` follow the request's validation.

**Cost.** None.

**Tests.** `test_relay_input.py`.
