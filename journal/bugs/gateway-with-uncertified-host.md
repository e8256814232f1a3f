# A gateway whose certificate lacked its host hung its guests, with health `ok`

Found by a model testing upgrades. It followed the manual's replacement of the credentials of 0.1.0, without an inventory.

**Cause.** The manual's command had no `--hosts`. The gateway started, `node wait` succeeded, and relays refused the certificate.

**Fix.** The command has `--hosts`. A gateway that requires TLS exits unless its certificate names the hosts of `nbd_address` and
`group_address`, so a rolling restart stops at the first one.

**Test.** `test_gateway_needs_a_certificate_for_its_hosts`.
