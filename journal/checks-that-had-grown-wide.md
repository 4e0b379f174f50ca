# Checks that had grown wide

| check | what it had come to accept | now |
|---|---|---|
| `TestAHistoryHasADropJustIfItsCallHeardOne` | Any lost session once an edge had died, a false drop for a call that was just hung up, no verdict on some calls, and any miss in a quarter of its runs | None of those. A miss must have a UE change edge within it. An `outage` line may stand for the drop of a call that no gateway witnesses: see [3062](bug-3062-a-drop-that-was-only-guessed.md). |
| `TestACommandGoesAtTheBestMomentBetweenTwoFrames` | 41 ms, where it had been 40 | 40.1. The silence is 40.06 ms: two frames' turns, and a little for the new way. |
| `TestAnSMSThatIsRefusedInACutDoesNotGoOutAfterIt` | A refusal after 21 s, where it had been 3 | Left, since that is right. Until its core notices a cut, an edge cannot tell a lost text from a lost answer, and an early refusal of a saved text has the UE send it twice. The test still demands 100 ms once the core has noticed. |
| The lab's check of a balance | 100 ms beyond it at any node's death | No more than was never billed, as the promises say. |
| The simulation's check of a balance | The same | Left. [The strict form](paths/no-billed-overdraft.patch) passed 100 seeds each of three kinds, and has not been run on the rest. |
| The lab's `atomic_handover` | A wait at a shard with no majority | Left. The promises assume a working shard. |
| The tests of 1440 and 1441 | They had been overwritten. | They are back, and pass. |
| The outside check | 220 ms at a takeover, a bill as a sum, and no verdict on an act's last second or a callee that only echoes | Still wide. Its record lacks the moment of a member's death, and no run was at hand to try a narrower rule on. |

These fixes still have no test: a yield to a mirror with no heap, ARP before the first turn, a receiver's repeated requests after a gap, an answer meant for a predecessor, the threshold for short turns, 554 and 668. The simulation's edge still lacks `HeardN2`.
