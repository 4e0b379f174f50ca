# Bug 4381: a caller who paused went to a core that did not know where the other end was

**Found by** a model developer of the nodes, among the slowest handovers of `standard-storm` with `talk: 48%`.

**How it showed.** In a call between two UEs that go to different cores, the first end's frames took 84 ms for a quarter of a second, where they had taken 18. They went by the anchors, and not by the shortcut. Such calls had gaps of 67 to 93 ms, against 38 for steady ones.

**Cause.** A source tells a staged target where the other end is, and the target trusts that for 2 s. It did so at every 64th frame. That is 1.3 s for a steady call, and up to 10 s in a pause.

**Fix.** It goes by the clock: with the first frame in each 1.25 s. That costs a steady call nothing more.

**Test.** `TestEachKindOfCallMovesWithinItsGap` now has calls that pause. With an end to each core their median gap fell from 67 to 36 ms, and the worst from 90 to 48.
