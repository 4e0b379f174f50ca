# AES-GCM on vectors

## First, 512 bits in Go

**Problem.** Cryptography is a fifth of a dense shard's time. Go's AES-GCM uses 128-bit instructions, and takes about 1,000 of them to open a voice record. No maintained Go library uses VAES.
A prototype in assembly took 17% off `bench/frames` on Zen 5, but assembly that is so little read is not fit to guard every packet.

**Built.** `base/gcm` has the same standard in Go's `simd/archsimd`, behind `GOEXPERIMENT=simd`. It is checked against the published vectors, against `crypto/cipher` at every length up to 1,500 and by fuzzing,
and again when a process starts. A second model read it and found no error. That reading made it refuse long nonces, stay out of FIPS mode, and skip its tests where they would prove nothing.

| on Zen 5, among other work | `crypto/cipher` | vectors |
|---|---|---|
| Sealing and opening 90 bytes, ns | 285 to 360 | 138 to 159 |
| The same for 1,400 bytes | 1,163 to 1,178 | 473 to 485 |
| Node CPU, s: `bench/frames` with 2,500 calls for 6 s on 4 processors, in turn | 8.3, 7.2, 7.2 | 8.0, 6.7, 7.2 |

So the nodes gained 0 to 7%, well short of the prototype. A denser shard should gain more, and that was not measured: the quiet machine's processors had no AVX-512, so there the build used the standard library, and cost the same.

**Guessed wrong.** The first version was slower than the library on full datagrams, 1,278 ns. Slicing the key for each round cost fifteen instructions of bounds checks, around two of AES.
Indexing whole blocks, and four vectors at a time, cured that.

**Why it was off.** The experiment's API may change with any release of Go, the gain is small, and the code has had two readers where the library has had many.

## Why a cipher 2.5 times as fast gained 3%

On Intel (Emerald Rapids) that cipher made the nodes 42 to 64% slower: Go spills with SSE moves inside AVX-512 code. Once that was mended, sealing and opening a voice record took 122 ns against the library's 308, and the nodes gained 3 to 4%.

The guess was cache misses on the expanded keys. But side by side, `perf` gave the gateways' cipher 539 samples against the library's 521, and a gateway has a handful of keys, all in the cache.
So a test program ran one datagram's worth of AES and multiplications, with and without a microsecond or two of ordinary work in between.

| ns for that work | in a tight loop | between other work |
|---|---|---|
| 128-bit vectors | 236 | 243 |
| 256 | 126 | 130 |
| 512 | 122 | **489** |

The processor seems to switch its 512-bit units off almost at once, and each use then waits about 365 ns. A benchmark never sees that, and a packet loop always does. And 256 bits are as fast anyway.

## Now, 256 bits in assembly

| option | verdict |
|---|---|
| 512 bits, in batches of records | It would still wake the units for each batch and each datagram, and every caller would have to change. |
| 256 bits in `simd/archsimd` | It needs `GOEXPERIMENT`, so it cannot be the default. |
| 256 bits in assembly, with AVX2 alone | Chosen. It needs no AVX-512. |

One function seals and opens. It works in groups of eight blocks, so a key is 320 bytes where the library's is 768. It reads and writes a last partial block in pieces, and touches no byte outside a message.

| sealing and opening, ns | the library | 512 bits | now |
|---|---|---|---|
| 90 bytes | 308 | 122 | 61 |
| 1,400 bytes | | | 459 |
| The cipher's samples in the nodes of `bench/frames`, against the library's in the same run | 1 | 0.80 | 0.44 |

That is a tenth of the nodes' time. It is checked against the published vectors, against the library at every length up to 1,500 and by fuzzing, between pages that may not be read, and with each bit of a message changed.
The first version failed those at 17 bytes: a 128-bit instruction clears the upper half of its vector, which held the next block's key stream.

[paths/gcm-512-bits.patch](paths/gcm-512-bits.patch) has the earlier cipher, and then its mend.
