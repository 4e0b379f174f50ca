# Bug 435: a replica that had halted could still give a snapshot

**Found by** reading, while a page of ended sessions that cannot be read was made a reason to halt.

**How it could show.** A replica halts at an entry that it cannot apply, but only when its log's turn is over. If a snapshot falls due in that turn, it has the state from before the entry and the index from after it.
A restart from it, or a peer that is sent it, would skip the entry for good. It was not seen in a run.

**Fix.** The snapshot of a halted replica is one chunk that cannot be read, so neither a disk nor a transfer takes it.

**Test.** `TestAReplicaThatHasHaltedGivesNoSnapshot`.
