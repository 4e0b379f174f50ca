# What the gap waits for

**The problem.** In `standard-storm` the gap's median was 22 to 33 ms and its p99.9 54 to 66, on a machine that was three quarters idle. Half of the slowest 1% were calls between two UEs.

**How it was traced.** The edge's rig was given the lab's shape and delays, with 1 ms for N2 and N3 and no turn to wait for. That leaves only the protocol's own waits, and takes seconds:

    go test ./internal/edge -run EachKindOfCall -v -args -gapcalls 40

## What each change gained

Median and worst gap of 40 calls in that rig, in ms. Each row adds one change. The source's feeders are cut, as in the second storm.

| change | both ends to a plane | both to the ground | an end to each | the same, with no cut |
|---|---|---|---|---|
| None | 21; 50 | 36; 54 | 36; 50 | 28; 38 |
| Both ends are commanded at one instant (2950) | 25; 29 | 30; 34 | | |
| The shortcuts are ready for the second end (2951) | | | 33; 39 | 27; 37 |
| An end that goes apart favours its uplink | | | 32; 37 | 27; 34 |

- **Together (2950).** The two ends were released at one instant, but each then waited for a frame of its own. The first to go silenced the other, which waited 30 ms more, so the retunes added up. Now a downlink frame of either end cues both. That costs the median 4 ms.
- **Shortcuts (2951)** were made for native phones, which tell their core that they are leaving. An edge does not, so the second end's frames went by the anchors. A core now takes a partner's departure for that word. Towards the ground, the one replica at the edge's site was never told where the partner was, and had the longer route. Without the first of those two, the rest gained only 2 ms.
- **Apart.** The first end's uplink gains a crosslink, so the choice between the two directions' frames leans by 4 ms. With 7 ms the worst gap was 2 ms better with no cut, and 4 ms worse with one.
- **A late frame was taken for a pause (2953).** A cut delays the downlink by 15 ms, and the edge waited only 30 ms for a frame. A command then added its gap to that silence. In two of six storms of 300 UEs some call had 44 to 56 ms. With a wait of 60 ms, none had over 38.
- **Probation (2952)** showed only in a pilot on 19 machines. After a stall, one edge kept off its direct link to the next for exactly 2 s. Both copies of each last state then went by the ground, and commits came 60 to 67 ms after the UE had left, and not 27. Frames between edges now try the direct link too. No later run has measured that by itself.

All five in turn with their parent, in `standard-storm` on 32 processors. No call dropped, and every promise held.

| seed | before: median; p99; p99.9, ms | after | time that the host withheld, s |
|---|---|---|---|
| 8101 | 25.9; 50; 66 | 30.4; 70; 86 | 2 and 9 |
| 8102 | 32.8; 51; 60 | 22.4; 43; 53 | 4 and 4 |
| 8103 | 23.9; 47; 59 | 22.3; 40; 50 | 1 and 1 |

The p99 leaves out silences at other times. The medians follow the host, and no change was aimed at them. In the two quieter pairs the p99 of calls between UEs fell from 39 to 56 ms, by kind, to 35 to 51. The worse run had 10 stalls of over 20 ms, and the others 4 at most.

## The lab's share

About 1% of commands overtake the frame that they follow, which adds 20 ms. A crowd reads N3 as its turn begins, and N2 until it ends. A real gNB may do likewise, so the lab is left as it is.

| seeds 8102 and 8103, in turn | commands that overtook, of about 5,470 | median | p99.9 |
|---|---|---|---|
| The edge's command follows its frame by 2 ms, and not 1 | 46, 52 | 21.9, 20.7 | 52.9, 46.1 |
| [The lab takes no N2 that is newer than its last read of N3](paths/lab-takes-n2-behind-n3.patch) | 1, 5 | 20.4, 20.1 | 48.8, 43.1 |

So a longer lead is no cure, and was not kept. During seed 8101 the host withheld 147 and 289 s, and 6 and 2,134 calls dropped.

## Calls that pause

With `talk: 48%` the gap's p99.9 was 121 to 127 ms, and no frame was lost. The slowest were traced frame by frame in `standard-storm` with 3,000 UEs, of which 2,670 called.

| gaps, ms | whose | cause |
|---|---|---|
| 83 to 127 | The lab's | [A frame that had been overtaken made the next pause count as a silence.](bug-4380-an-overtaken-frame-made-a-pause-a-gap.md) |
| 67 to 88 | The product's | [The target of a caller who paused did not know where the other UE was.](bug-4381-a-pausing-callers-target-was-not-briefed.md) |
| Up to 48, in the rig | The product's | [A descriptor fell into the move.](bug-4384-a-descriptor-fell-into-the-move.md) |

With those three fixed, the same seed had a median of 16.8 ms, a p99.9 of 46.7 and a worst of 48, on 16 processors. Its worst were all on the way to the ground.

At full size on those 16 processors, which is half of what it is meant for, one run had 21.0, 67.1 and 110. **So the target of 60 is not yet shown at full size.**

**A wrong guess** was that descriptors were lost at handovers. None was, until an edge fell behind.

## What stands in the way

**The bounds of 15 and 40 ms are still missed.** Even the rig's median is 15.5 to 17, and its worst 37.

| wait | ms | why it stays |
|---|---|---|
| The air, down and up | 9 | Physics |
| The age of the other direction's last frame | 0 to 10 | The two directions have phases of their own, and a command can follow only one. **So the median's floor is 14, and not 8.** |
| Turns of the gNB and of both edges, and their mirrors | 3 to 8 | The commit comes 27 to 29 ms after the UE has left, where 24.5 are retune and air. Under the cut it is 42 to 43, and the rig's 37.5. |
| The last state, to the ground under a cut | 12 more | It goes by another plane, in 40 ms. [Only it says which frames the UE has had.](serving-until-the-ue-leaves.md) A tenth of the storm's handovers pay that: their median is 32 ms, and 38 with a partner on a plane. |
| An edge's collections | Up to 30 | A target collects every 0.8 s in a storm, and marks for 8 to 32 ms. In three of four quiet runs, several of the worst nine gaps fell within 0.1 s of one. To put them off for the calls' 3 s would take hundreds of MB more. |
| The cut itself | 15, and jitter | Every call at that plane falls back on its second leg, and that counts for each that moves within a second. It is the commonest silence at another time. |

**Conditional handovers (2548) cannot use this timing,** since each UE picks its own moment to leave. In one storm of 300 UEs in the rig, a call to the data network had up to 36 ms. Calls between two UEs had up to 70, when one end left within about 50 ms of the other. In the worst, two frames seemed to come late or never.

They come late. In that rig, 128 calls had their second end leave 0 to 112 ms after the first, or 600, for each pair of targets, with and without the cut. No frame was lost. The second end hears two silences that meet. The first end's uplink reaches it again 58 ms after that has left, or 92 by the ground under the cut. If it leaves just before then, it misses that frame, and waits out its own move too.

| the second end leaves after | its gap in ms, with both ends to a plane | with both to the ground, under the cut |
|---|---|---|
| 0 ms | 22 | 34 |
| 32 ms | 52 | 59 |
| 48 ms | 66 | 78 |
| 80 ms | 39 | 108 |
| 600 ms | 35 | 62 |

Nearly all of both silences is retunes, air and links, and an edge cannot choose when either end leaves. The lab's storm was not traced, but its 84 to 87 ms lie within this range.

**Not built: the target core sends voice to its edge before the commit.** That would lower the downlink's floor from 16 ms, which forwarding over the crosslink sets, to 11. But the median call waits 5 ms for its phase anyway, so by calculation the median stays at 16. A core would also send before it owned the session.

**Wrong guesses.** The 5.5 to 7 ms from the commit to the first frame looked like a wait, but 4.5 of it is air. And telling a target of the partner's place eight times as often helped only a move that was announced a second ahead.

## Idle moves

**A late UE was forgotten (2954).** In the third run of `standard-peak` two homes' leaders were slow for 36 s, and 92,722 idle UEs never moved, though those homes then fell idle. A core tells of a move only until 15 s after it closes, and the edge dropped the UE's window with it. The edge now keeps that for 5 minutes, while the target is heard. A longer memory at the core would also outlast a takeover, but closed moves would crowd open ones out of its 8,192 cells.

**They are now due from 35 to 70% of the window, and not 85 (2955).** A pilot's storm took 10.65 s of its 10. That leaves twice the time to catch up in, for a rate that is 43% higher. It would not have saved that run: its late pod moved no idle UE until 7.5 s, and then worked off a backlog. Its connected UEs were as late, which points to the mesh between its edges (2794).
