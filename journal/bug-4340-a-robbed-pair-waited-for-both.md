# Bugs 4340 and 4342: a robbed pair waited for both members' stalls

**4340 was found by** the main job beside `bench/thief.py --share 0.6 --pause 10-40`, which dropped 2,546 of 2,625 calls. The logs showed no takeover, so the fixes of level 7 were not the cause. Each pair parted and paired again twice a second, and was paired for 52% of the time.

**Cause.** A turn's output waits for the mirror, and after a stall of its own the loop also waits for a fresh answer. Only a mirror that was far slower than the active member was done without, and only in a storm.

**Fix, in part.** An edge that sheds packets of 200 calls or more goes on alone, if its mirror loses a fifth of its time and has just made it part. It keeps its stream, so it needs no new copy, and sends no word of each piece meanwhile. It pairs again to hand over: for a planned restart, without a carrier, or as the plainly worse member. A yield then waits 100 ms for a mirror that is known to be slow. No claim, yield or release is new, so `takeover.pml` and `sounder.pml` stand.

A planned stop of a member that was doing without its mirror, with 30% stolen from both and 157 calls, paired and yielded within 40 ms, and dropped none. That was one run, and no test in CI has the host's part of it.

## 4342: the first fix gave up too much

It also went on alone in any storm, from just before its window, and after one stale packet. Commit 7b8ece08 has the best form of that.

- **A model tester** unpaired an edge of four calls with a window that had no UE, beside a mirror that stalled for 8 ms at a time. The active member's death then ended every call and session.
- **A model second reader** killed the active member's machine at ten instants of a storm in the pair's simulation, with a quarter of the mirror's time stolen. Seven were taken over before, and none with that fix. The test that such a mirror is kept had been turned round in the same commit.

Lost sessions outrank dropped calls, so storms have their earlier rule and its test again. [The figures](a-robbed-edge.md) show what that costs.

| other option | verdict |
|---|---|
| Do without any mirror that stalls, at all times | An idle edge on a crowded machine would never be protected, and `baton restart` waits for a mirror. |
| Drop the stream too | It would save the mirror's time, but each return would cost a copy, and a planned restart would wait for one. Not built. |

**Cost.** Beside such a mirror, until 3 s after the last shed packet, the calls end with the active member's machine, and UEs with no copy elsewhere lose their sessions. Before, they did in 48% of that time. `baton status` says why, and `BatonEdgeUnmirrored` follows after a minute. A mirror that restarts meanwhile may not become ready until the edge has caught up.

**Tests.** `TestOnlyAPressedEdgeDoesWithoutAMirrorThatIsSlow`, `TestAPressedEdgeKeepsAMirrorWhoseStallsAreShort`, `TestAPressedMemberPairsWithASlowMirrorToGiveWayToIt`, `TestAYieldWaitsOutTheStallOfAMirrorThatIsKnownToBeSlow`, and for 4342 `TestAStormAloneLeavesNoMirrorUnpairedThatIsAsSlowAsTheActiveMember`.
