# Bug 2267: credit was held after a UE restarted under another edge

**Found by** the audit's `edge_cores`, at seed 201. A UE could not use 9,542 bytes for 95 s, with every edge well.

**A wrong guess.** It was first read just after a takeover, and blamed on that. The credit had been stuck for 40 s by then.

**How it was traced.** A scratch test played 300 seeds of seven random steps in the edge's rig: top-ups, restarts, handovers, lost radio links and short cuts. Three ended with a hold after 90 s.
In each, the hold was for downlink that the old core had sent and the old edge had not counted, and that edge had given no last word.

**Cause.** An edge gave its last word only if its phone's fence was still its epoch. That stood for "no other edge has this epoch's packets". But the fence also rises when the core says that it has
surrendered the session, which the old edge usually hears before the session's end.

**Fix.** `sharedEpoch` alone decides, and a phone that comes from another edge sets it. 2,000 seeds then ended with no hold.

**Test.** `TestNoCreditStaysHeldForAUEThatRestartsInACallUnderAnotherEdge`.
