# AES-GCM from the IPsec Multi-Buffer library

## Problem

Every byte between nodes is encrypted and decrypted. OpenSSL 3.0 does that at 2.3 to 3.9 GB/s on
these machines, and Debian's `libipsec-mb` at 12.8 to 19.6 GB/s ([network-io.md](network-io.md)).

## Options

| Option | Verdict |
|---|---|
| Kernel TLS | The test kernel lacks it. |
| A record layer of our own | [Rejected](tls-records.md): it replaces reviewed security code. |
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

## CPUs without AVX-512

Version 1.3 of the library uses VAES only together with AVX-512. On an AMD EPYC that has VAES and AVX2, it ran
128-bit code at 3 to 4 GB/s, and took 8% of a storage node and 11% of a gateway on the main job. Debian 12 has no later version.

Commit 7ef9cbd3 implemented the cipher for those CPUs. A test compared it with OpenSSL's for every
size up to 4,500 bytes and some up to 70,000, with random keys and divisions. Nanoseconds of CPU time for one record, in three
alternating runs on a busy machine:

| Bytes | Library: encrypt | decrypt | VAES: encrypt | decrypt |
|---|---|---|---|---|
| 100 | 114, 88, 86 | 101, 71, 90 | 141, 122, 133 | 123, 131, 131 |
| 4,100 | 1,278, 1,187, 1,371 | 1,352, 1,303, 1,345 | 719, 729, 685 | 692, 702, 737 |
| 16,384 | 5,717, 4,773, 4,935 | 5,217, 5,082, 4,891 | 2,407, 2,428, 2,083 | 2,503, 2,446, 2,035 |

On the main job, six storage nodes with it took 87-89 us for each loop iteration beside 91-95 without it, and with the groups
exchanged 83-86 beside 88-91. **It was removed:** 5% does not justify 280 lines of unreviewed cryptography. A release of the
library that uses VAES with AVX2 should give the same gain.
