# The S3 configuration printed its secrets, and trusted the system's authorities

**Found by** models that misspelled a key, and that served a certificate of a system authority.

| Cause | Fix |
|---|---|
| The error for an unknown key printed its value, also into a worker's log. | No configuration file's error does, because a secret may also be put into the wrong file. |
| `authority` replaced libcurl's CA file, but not its CA directory. | It clears the directory. |

**Tests.** `test_unknown_key_does_not_print_its_value` and `test_authority_replaces_the_certificates_of_the_system`.
