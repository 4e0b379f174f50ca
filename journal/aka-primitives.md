# The primitives under 5G-AKA

The aim is 5,000 whole attaches per second of node CPU, which is 200 µs each for everything, and a lab that attaches a million
phones. The candidates were measured on one core of a shared AMD EPYC virtual machine:

    go test ./internal/aka -run '^$' -bench . -benchmem -cpu 1

| operation | chosen | alternative |
|---|---|---|
| X25519 shared secret | `cloudflare/circl`: 25 µs | `crypto/ecdh`: 41 µs |
| X25519 public key | `cloudflare/circl`: 16 µs | `crypto/ecdh`: 36 µs |
| Milenage f1 to f5 | direct: 0.27 µs, 2 allocations | `free5gc/util`: 0.82 µs, 19 allocations |

The curve is nearly all of the cost. `crypto/ecdh` also computes the public key whenever a private key is loaded, so a `Reveal`
that takes the key as bytes would pay 77 µs with it, not 25. With circl the home spends about 31 µs on an attach, and a phone 48 to 58 µs.

Milenage is the closer call: the direct one saves 2% of an attach. It saves a third of a vector made without a SUCI (1.2 µs), takes
arrays where the library takes slices and returns length errors, and leaves the library free to be the independent check. The tests
compare the two on 500 random inputs, so AKA is tested even where the 3GPP test sets are absent.

`NextSQN` adds 32, not 1. A real SIM reads the low five bits as an index and wants a fresh SEQ above them (TS 33.102 Annex C).
