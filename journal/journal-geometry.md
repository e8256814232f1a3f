# Geometry of segments and chunks

## Problem

A 4 KiB write must be durable on 11 hosts without a read-modify-write, and a 4 KiB read should cost
one disk request. No single layout does both.

## Options

| Layout | Bytes stored for a lone 4 KiB write | Nodes for a 4 KiB read |
|---|---|---|
| One stripe for each block, 512-byte cells | 5,632 | 8 |
| Stripes of 8 whole blocks, padded | 45,056 | 1 |
| Stripes of 8 whole blocks, filled from several volumes | 5,632 at best, and the write waits for 7 more | 1 |
| 4 replicas | 16,384 | 1 |

Stripes that mix volumes also tie their lifetimes together: no block is freed until all 8 are dead.

## Decision

Segments use 512-byte cells. Their reads touch 8 nodes, but the gateway's write buffer serves
journaled blocks, so those reads follow only a takeover or an eviction.

Chunks use 8 contiguous data fragments. A read of up to a fragment's length goes to one or two nodes,
where round-robin striping would send a 32 KiB read to 8. Each row carries its checksum, so the reader
verifies a block end to end with one request and the map stores no checksum for it. The price is that
a 4,100-byte row is not sector-aligned: the node reads 9 sectors of 512 bytes for it, or 2 of
4,096.

## Measurements

Release build with glibc's allocator, on an AMD EPYC virtual machine with 32 cores and a load average
of 74 from other jobs. The ranges cover three runs.

| Operation | Time |
|---|---|
| `encode_stripe`, 512-byte cells (one block), in cache | 0.23 to 0.31 us |
| `encode_stripe`, 4,096-byte cells (8 blocks), in cache | 1.8 to 2.2 us |
| `encode_chunk`, 32 MiB: allocation, copy, parity and checksums | 42 to 50 ms |

Small cells cost the same per byte as large ones, so the journal needs no batching for the coder.

The first guess was that 16 rows of a chunk take 200 us, and the encoder yielded at that interval.
They took about 660 us, of which parity explains 30. The rest was not profiled; page faults in the
44 MiB of new buffers are the likely cause. The encoder now yields every 8 rows.
