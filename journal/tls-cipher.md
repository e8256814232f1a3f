# AES-GCM from the IPsec Multi-Buffer library

## Problem

Every byte between nodes is encrypted and decrypted. OpenSSL 3.0 does that at 2.3 to 3.9 GB/s on
these machines, and Debian's `libipsec-mb` at 12.8 to 19.6 GB/s ([network-io.md](network-io.md)).

## Options

| Option | Verdict |
|---|---|
| Kernel TLS | The test kernel lacks it. |
| A record layer of our own | Rejected on paper: it replaces reviewed security code. |
| An OpenSSL provider for the one cipher | Chosen. OpenSSL keeps the handshake, the keys and the records. |

## Result

The guess was a gain of about a tenth of all server CPU time. Three alternating runs of
`bench/main-job --rate 40000,100000 --warmup 8 --duration 10` on an otherwise idle 32-core VM did not
show it. At 100,000 offered:

| Commit | Operations for each core second |
|---|---|
| 064978f, OpenSSL's cipher | 9,699, 11,435, 11,953 |
| 113838c, the provider | 11,578, 11,220, 10,229 |

The runs differ by more than the expected gain, and both commits were overloaded. The provider stays
because the cipher alone is four times as fast, and a profile of the gateway no longer shows it among
the large costs (`EVP_EncryptUpdate`: 1.0 of 38 us for each operation). An end-to-end gain is not proven.
