# Scripted tests that passed by the luck of their seeds

**The problem.** A scripted test plays 1 to 8 seeds, and any change to a message or a log entry deals them all anew. Logging the level added one empty entry, and three tests failed.
The question was whether that change had broken something, or the tests had only been lucky.

**How it was settled.** Every scripted test was played under 25 seeds. Eight of 260 failed for some. The three that had just failed were then played at cd0bc24 under 150, where two failed too. `-take N -steps` shows one seed.

| test | failing seeds | cause | what was done |
|---|---|---|---|
| `TestCallStaysThroughAStallOfItsOwnRadio` | 3% | Bug 476, below | Fixed. None of 300 fails. |
| `TestNoFrameIsLostWithASiteWhileTheSendingGatewayLives` | 1% of 165 plays; none of 450 at cd0bc24 | Bug 477, below | Fixed. None of 300 fails. |
| `TestCallsLoseLittleWhileThreeCoresEachPauseANode` | 15% | Bug 475, below | Open |
| `TestCallGoesBackWhenItsTargetFails` | 12% | The script waited 5 s for a move that a call may put off for 5.4. It failed before its fault. | It waits 7 s. What it judges is the same. |
| `TestCallsDoNotAllMoveInTheInstantThatTheirTargetReturns` | 4% | Seven random times fell within a second. Calls that are held for the first scout's proof also leave together, which takes up to 0.8 s out of the spread. | Forty calls in place of ten, in the same shares |
| `TestNoFaultOfOneNodeIsHeard` | 1 in 800, of the faults at the source | A call whose first replica is mute swaps its legs. The two anchor replicas learn of that a moment apart, and both send one frame to the mute replica. | Nothing: it costs one frame. Putting both legs on the sound replica would mend it, but adds load just when a replica has failed. |
| `TestAnAnchorNodesDeathDropsNoCallWhileThinLinksShedSecondLegs` | 1 of 25 | Not traced. One call of 60 dropped. | Nothing |
| `TestAPhoneWhoseRadioLosesMostOfAFloodIsNotNamed` | 1 of 25 | Not traced. It was named after ten minutes at 80% loss. | Nothing |

The mesh's `TestLegOneIsWholeASecondAfterTheFeedersHaveRoom` also loses a frame or so in 3 of 80 plays. That was not traced either.

## Bug 476: a call left a sound core when its own radio stalled

A call leaves a core that has been silent for 50 ms, for one that it has heard in the last 33. Beacons come every 22 ms. So a stall that began just before its own core's next beacon, and just after the other's, met both conditions. The call came back, at the cost of two retunes.

The other core must now have been heard within 25 ms of the end of the patience. That is after the own core's beacon was due, so it shows that the radio worked. A sound refuge always meets it, and no escape is slower.

## Bug 477: a sound route gave way to a guess through a dead relay

When a peer falls silent, its siblings borrow its detour, since "the detour is right in each case". That holds for a measured alternate. An anchor has none to a gateway, so the detour is a guess through one of its own siblings.
A site's loss took one gateway node and that sibling together. For 6 ms the frames for the other gateway node went to the dead relay, and a call that had one leg left lost one.

A guess now displaces no route that has carried something since the peer's trouble began. The first form did so for all peers. It left the mesh test above failing as often (4 of 80 against 3), but in one of its own three seeds. The rule was then kept to peers that can have no alternate, which is where the fault was seen.

## Bug 475: pauses in three cores at once

[Its own entry](bug-475-pauses-in-three-cores.md) has the cause and the fix. This is what was known before.

The source, the target and the anchor each pause a node for 400 ms in every 600. On average 0.7% of frames are lost, with a deviation of 0.2 between seeds, and the test allowed 1% for each. In 3% of seeds a call is silent for 300 to 320 ms.

In the one seed that was traced, most losses had one shape. Leg 0's serving replica and leg 1's anchor replica pause together. The phone turns to the third replica and repeats its voice, before that one has judged the anchor replica, so the repeat goes there too.
Voice is repeated only once, to spare an overloaded anchor, so those frames are gone. A second repeat belongs with the redesign of what reacts to overload.

The old limits are kept, as `TestNoCallDropsOrLosesMuchWhileThreeCoresEachPauseANode`, which is expected to fail. The test that must pass now judges 24 seeds together: under 0.9% lost, and at most 4 with a drop. That is looser for one seed, and tighter for the mean.

**A later check** found that looser than the test that it replaced, which no seed could pass with a dropped call. So `TestCallsLoseLittleWhileThreeCoresEachPauseANode` has its three seeds and its limits again,
and the sum is `TestCallsLoseLittleOnAverageWhileThreeCoresEachPauseANode`. Those seeds passed again by then, by luck: until bug 475 is fixed, about two in five changes that deal the seeds anew will fail it.
The same edit had deleted the file's two other tests by accident. They are back too.

## Two mesh tests behind a queue of 10 ms

Three more bytes in some reports failed two tests. Over ten seeds each, with those bytes and without:

| test | failed with them | without | what the failing seed showed |
|---|---|---|---|
| `TestLegOneIsWholeASecondAfterTheFeedersHaveRoom` | 1 | 1 | The throttle cut voice 63 ms after the link had mended, by old reports. Its limit lasts a second, and only then does the gate begin to open. |
| `TestALinkThatIsTooThinForItsCallsKeepsRoomForMessages` | 1 | 0, and one came near | Messages waited 2.2 s until the fourth second. Not traced. |

The bytes were not needed, and are gone. Bugs [1042](bug-1042-second-legs-come-back-late.md) and [1043](bug-1043-thin-links-still-overflow.md) have what was found later.

## A target with a thin card

`TestTroubleMakesNoWork` allows 1.1 times the datagrams of a calm storm. With the whole target's cards overloaded, ten seeds give 0.97 to 1.10, and the test's own seed 1.09. A further count in each report took that just over.
Coding the count in 7 bytes fewer took it back, which is luck. The extra datagrams come in the first second, when the mesh tries detours round a queue that no detour avoids, and each relay gets bundles of its own. That is not mended.

## Playing another deal

    go test ./internal/verify/sim ./internal/network/mesh -deal 3

That changes every seed's draws, as a change to a message does. Deal 0 is the usual one. `-run`, `-take` and `-steps` work with it.

| test | deals 1 to 5 |
|---|---|
| `TestLoadedSeeds` | All pass. |
| `TestAStormOntoThinLinksHurtsNoSettledCall` | All pass, since bugs 1320 and 1321 were fixed. |
| `TestTroubleMakesNoWork` | One failed, by [bug 1322](bug-1322-a-thin-card-makes-probes.md). |
| The mesh's tests | Only deals 1 and 2 were played. Both fail, by bugs [1043](bug-1043-thin-links-still-overflow.md) and [1324](bug-1324-tests-that-miss-by-a-little.md). |
