# AES-GCM on 512-bit vectors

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

**Why it is off.** The experiment's API may change with any release of Go, the gain is small, and the code has had two readers where the library has had many.
