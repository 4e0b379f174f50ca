# Bug 4006: a forwarded buffer held up handovers

**Found by** a model tester of thin links. Sixty downloads, each with 1.5 s in its gNB's buffer, were handed over across 50 Mbit/s. Calls' handovers took 2 to 20 s, and up to 17 MB were billed and not delivered.

**Cause.** Those packets shared the handovers' one ordered channel, which dropped them at 16 MiB. The target also forgot a handover 2 s after it, and dropped all that came later. The gNB had answered for them, so they could not come off the bill.

**Fix.** They have a second numbered channel, on the mesh's bulk lane, which is given 1 MiB at a time and keeps 64. The target reads it after all signalling, and takes a source's packets for as long as it has the UE. Uncounted downlink takes the bulk lane too, once 128 KiB wait on the urgent one. Pacing the packets into the first channel was the other option. It would have needed the link's rate, which the mesh's bulk lane already finds.

**The channel's other way to block (4090).** The mesh refuses a message of over 4 MiB, and the channel repeated one for ever. A phone's state of over 1 MiB is no longer sent: its handover is refused, or its target goes on from an earlier copy, as it does when a state is late. No fresher copy is sent while 16 MiB wait.

**Cost.** Level 7, and up to 64 MiB of shared memory in each lane for each other edge. Beyond that a buffer is still dropped and billed.

**Tests.** `TestAForwardedBufferHoldsUpNoHandoverAndArrivesWhole` and `TestNoStateThatIsSentIsTooLongForTheMesh`.

**Runs.** Its outside case was right four times of four, with handovers of 0.3 to 0.9 s.
