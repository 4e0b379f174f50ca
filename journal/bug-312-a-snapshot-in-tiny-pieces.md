# Bug 312: a snapshot was copied in tiny pieces where the log is short

**Found by** the simulation, on loaded seed 5631, and traced by a model that mended bills.

**How it showed.** A follower took 15 s to copy a snapshot, needed a second at once, and had not saved its counts 32 s after the last fault.

**Cause.** A piece was a 64th of `LogBytes`, whatever the snapshot's size. That seed draws 1 KiB, so a snapshot went in 2,725 pieces of 17 bytes, 16 to a round trip of 90 ms. The log outgrew what a leader keeps meanwhile.
Nodes always run with 16 MiB, so only the simulation and tests could meet it.

**Fix.** A piece is at least a 256th of its snapshot, up to 256 KiB. A small snapshot then takes about 16 round trips. A fixed size would have been simpler, and no seed would then have copied more than one piece.

**Cost.** None.

**Test.** `TestASnapshotThatIsFarLargerThanTheLogIsCopiedInFewRoundTrips`.
