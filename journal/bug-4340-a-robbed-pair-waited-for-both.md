# Bugs 4340 and 4342: a robbed pair waited for both members' stalls

**4340 was found by** the main job beside `bench/thief.py --share 0.6 --pause 10-40`, which dropped 2,546 of 2,625 calls. The logs showed no takeover and no second copy, so the fixes of level 7 were not the cause. Each pair parted and paired again twice a second, and was paired for 52% of the time.

**Cause.** A turn's output waits for the mirror, and after a stall of its own the loop also waits for a fresh answer. Only a mirror that was far slower than the active member was done without, and only from a second into a storm.

**Fix.** One rule replaces that. An edge that has no time to spare goes on alone if its mirror loses a fifth of its time and has just made it part. It keeps its stream, so it needs no new copy, and sends no word of each piece meanwhile. It pairs again to hand over: for a planned restart, without a carrier, or as the plainly worse member. A yield then waits 100 ms for a mirror that is known to be slow. No claim, yield or release is new, so `takeover.pml` and `sounder.pml` stand.

**4342 was found by** a model tester, in the first fix. A window with no UE in it unpaired an edge with four calls, beside a mirror that stalled for 8 ms at a time. The active member's death then ended every call and session. One stall of the active member would have done the same. Now a window needs 50 UEs, and lateness needs 200 calls and a second stall. A mirror whose stalls are short is kept. The tester's case then had a takeover, with silences of 105 ms at most.

| option | verdict |
|---|---|
| Do without any mirror that stalls, at all times | An idle edge on a crowded machine would never be protected, and `baton restart` waits for a mirror. |
| Drop the stream too | It would save the mirror's time, but each return would cost a copy, and a planned restart would wait for one. Not built. |
| Go by the mirror's stolen time alone | It gave up mirrors that cost nothing (4342). |

A planned stop in a storm, with 30% stolen from both members and 157 calls, paired and yielded within 40 ms, and dropped none.

**Cost.** Beside such a mirror, in a storm and for 3 s after it, the calls end with the active member's machine, and UEs with no copy elsewhere lose their sessions. Before, they did in 48% of that time. A model second reader killed the active member's machine at ten instants of the pair's simulation, with a quarter of the mirror's time stolen. Seven were taken over before, and none is now. That reader holds that this widens a limit, and would keep the old threshold of 45% in a storm that leaves the edge in time. `mirrorHoldsUp` is the place for that, and the gap beside a thief of 30% is what it would cost. `baton status` says why, and `BatonEdgeUnmirrored` follows after a minute. A restart of the mirror is not done until the edge has time for it.

**Tests.** `TestOnlyAPressedEdgeDoesWithoutAMirrorThatIsSlow`, `TestAPressedEdgeKeepsAMirrorWhoseStallsAreShort`, `TestAPressedMemberPairsWithASlowMirrorToGiveWayToIt`, `TestAYieldWaitsOutTheStallOfAMirrorThatIsKnownToBeSlow` and `TestOnlyAStormOrALastingBacklogOfManyCallsStrainsAnEdge`. [The figures](a-robbed-edge.md) are with the other changes'.
