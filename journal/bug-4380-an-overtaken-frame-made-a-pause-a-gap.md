# Bug 4380: the lab took a pause for a gap after a frame had been overtaken

**Found by** a model developer of the nodes, who traced the slowest handovers of `standard-storm` with `talk: 48%`. Its gap's p99.9 was 121 to 127 ms, and no frame was lost.

**How it showed.** Each of the six worst gaps of a run had this shape. The source's feeder was cut, so the target's way was shorter by 33 ms.

| frame | due, ms | heard |
|---|---|---|
| 579 | 0 | 74 |
| 581, the last of its spurt | 40 | 81 |
| 580, which the source had passed on | 20 | 93 |
| 582, a silence descriptor | 200 | 240 |

The lab gave that a gap of 127 ms, though frame 582 was the quickest of all.

**Cause.** The listener notes after each frame how many turns will have none. Frame 580 replaced the seven of frame 581 with its own zero. The error had two signs: an overtaken descriptor excused a real silence in the spurt that followed it.

**Fix.** Only the newest frame says which turns have none. Frames that come in order are judged as before, and so is a drop.

**Test.** `TestOnlyTheNewestFrameSaysWhichTurnsHadNone` has four made-up histories. Before the fix, silences of 20, 30 and 86 ms counted as 88, 98 and 66.
