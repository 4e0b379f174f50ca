# Bug 316: a receiver that had forgotten a flow never answered its Close

**Found by** a model that read the fix of [284](bug-284-deleted-receiver-locks-credit.md), and shown in the simulation.

**How it showed.** A prepaid phone has bytes open at another, and is away for 10 s. The other moves, and then hears from 64 more senders. Those bytes stayed open for as long as its session lasted.

**Cause.** It had forgotten the flow, and answered only with its present incarnation. A sender takes that for a mere move.

**Fix.** It also says GONE. The sender then asks its home for the count, as for a session that has ended. A receiver never begins a forgotten flow again, so that count is final.

**Cost.** None. A liar gains nothing that a false answer would not give it.

**Test.** `TestWhatIsOpenInAFlowThatItsReceiverHasForgottenComesBack`.
