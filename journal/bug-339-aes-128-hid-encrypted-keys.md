# Bug 339: the words AES-128 hid encrypted keys

**Found by** a model that reviewed the fix of [bug 282](bug-282-damaged-sim-files.md), which caused it.

**How it showed.** Keys under `Ki (protected by AES-128)` or `Ki (AES-128-GCM)` were stored as plain ones. `Ki (after decryption)` was refused, and so was `# IMSI,Ki,OPc` below the header `imsi,k,opc`.

**Cause.** `AES-128` was struck out wherever it stood, and the rest had to be on a list of bad words. A second header was compared by its spelling.

**Fix.** `AES-128` is plain only as a whole note, with at most "hex" and "key" beside it, so the list is now of what is harmless. A second header is compared by what it means.

**Cost.** None.

**Test.** `TestANoteSaysWhetherKeysAreEncrypted`, `TestALineBetweenRowsMeansWhatItWouldAboveThem`.
