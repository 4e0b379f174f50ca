# Bug 885: a restart lost usage from histories

**Found by** a model that tested histories from outside.

**How it showed.** A subscriber downloaded 2 MB, its home took a snapshot, `baton restart` ran, and it downloaded 3 MB, all within five minutes. 5 MB were billed. The history showed 3 MB, and named no gap.

**Cause.** Each replica sums a window of five minutes from its log, and a reader takes the greatest sum. A replica that starts from a snapshot sums only what follows it. Once all three had restarted none had the whole, though between them they had been in touch throughout, which was all that a gap went by.

**Fix.** A window knows up to which position in the ledger it has summed. A node that stops saves it, and the next life goes on from there, passing over the records that it replays. A replica that finds the ledger's end anywhere else has missed records, as after a kill or a sibling's snapshot. It claims none of the rest of that window, so a gap is named unless another replica has it whole.

**Options not taken.** Adding up a replica's parts would double what 0.6.0 stored, whose parts overlap. Putting the sums in the snapshot would make diagnostic data replicated state. Saving the window with every flush would copy every sum under the control loop's lock each minute.

**Cost.** One more value in the last flush, of about 40 bytes for each subscriber with usage. 0.6.0 ignores its key. If all replicas are killed within a window that has a snapshot, the gap reaches to that window's end.

**Test.** `TestUsageAcrossARestartIsWholeOrNotClaimed`.
