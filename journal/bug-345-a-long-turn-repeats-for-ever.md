# Bug 345: a turn that its own messages made too long was repeated for ever

**Found by** the simulation, on loaded seed 491, and traced by a model that mended bills.

**How it showed.** With no load left, a leader's processor stayed full from one export on, and its follower's counts were never saved.

**Cause.** A turn that takes over 150 ms is discarded, since its frames were checked against leases that may have ended. Sending one large answer took 186 ms. The mesh found all its segments lost, and sent them again in one turn.
Each byte costs 300 times its real time in that seed. A real node would have to be starved about as much.

**Fix.** For 2 s after a discarded turn, each flush sends a 32nd of its budget of messages. The loop turns again at once for the rest. Sparing the second turn in a row would be simpler, and could let out a frame after its lease.

**Cost.** More and shorter turns for large messages, just after a stall.

**Test.** `TestAnAnswerThatTakesTooLongToSendInOneTurnStillArrives`.
